"""`crossfeed init`: a starting configuration from the URLs of sources."""
