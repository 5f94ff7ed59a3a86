"""What a version reads, and how its steps run on the workers."""
