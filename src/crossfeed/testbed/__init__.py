"""Local servers, load generator, oracle, benchmark and demo."""
