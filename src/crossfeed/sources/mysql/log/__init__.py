"""The binary log: its events, its transactions and their effect on the captured tables."""
