"""What an operator sees of a gateway's sessions and statements, and the row filters of its users."""
