"""Rewrites of logical trees and of plans, one in each module. `planner.py` lists them in order."""
