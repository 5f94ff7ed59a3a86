from hypothesis import HealthCheck, settings

# The same examples on every run, and no failure that depends on the machine's speed.
settings.register_profile(
    "crossfeed", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("crossfeed")
