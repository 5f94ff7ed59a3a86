"""The operators of a dataflow. `base.py` is their interface, and `engine/graph.py` creates them."""
