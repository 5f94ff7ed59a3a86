# Untested: this image has never been built.
# From the repository's root: docker build --file deploy/Dockerfile --tag crossfeed:0.1.0 .
FROM python:3.11-slim

COPY pyproject.toml README.md /source/
COPY src /source/src
RUN pip install --no-cache-dir '/source[clickhouse]' \
    && rm -r /source \
    && useradd --uid 10001 --create-home --home-dir /var/lib/crossfeed crossfeed

USER 10001
WORKDIR /var/lib/crossfeed
# The package's directory is read-only for this user.
ENV NUMBA_CACHE_DIR=/var/lib/crossfeed/numba
ENTRYPOINT ["crossfeed"]
