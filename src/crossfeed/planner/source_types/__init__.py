"""Rewrites of view SQL that keep the equality, order and digits of source columns."""
