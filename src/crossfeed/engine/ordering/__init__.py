"""The order of ranked rows, and indexes by that order."""
