"""Standbys, failovers and restores of the source."""
