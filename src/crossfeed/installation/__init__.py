"""Installs the programs that Crossfeed and its test bed run."""
