"""The seeded load generator, and its record of commits."""
