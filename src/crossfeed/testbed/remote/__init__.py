"""The parts of a fault test on separate machines. The caller starts the nodes and injects the faults."""
