"""Reading of a build's layers outside the workers."""
