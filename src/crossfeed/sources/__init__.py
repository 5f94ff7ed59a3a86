"""Connectors, one package per store. `base` defines the interface that they implement."""
