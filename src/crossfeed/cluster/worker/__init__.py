"""The worker role: holds partition ranges of views and runs their steps."""
