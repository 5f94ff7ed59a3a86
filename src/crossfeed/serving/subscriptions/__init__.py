"""SUBSCRIBE: the signed changes of a view, from version to version."""
