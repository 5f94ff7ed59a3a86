"""Verification of a running pipeline. It only reads, and needs no connection to any node."""
