"""Compiled kernels over Arrow buffers: hashing, hash indexes and row storage."""

from crossfeed.columnar.kernel_cache import enable_kernel_checksums

enable_kernel_checksums()
