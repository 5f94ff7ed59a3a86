"""Compiled kernels over Arrow buffers: hashing, hash indexes and row storage."""
