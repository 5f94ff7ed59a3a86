"""Durable state: immutable objects, manifests and the metadata store."""
