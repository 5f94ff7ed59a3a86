"""Measures a pipeline under load on the freight scenario, and checks its versions."""
