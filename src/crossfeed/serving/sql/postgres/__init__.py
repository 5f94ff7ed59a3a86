"""The private PostgreSQL without rows, which analyzes every query and runs those that read no view."""
