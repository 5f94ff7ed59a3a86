"""How an edited configuration reaches running processes."""
