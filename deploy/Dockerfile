# Untested: this image has never been built.
# From the repository's root: docker build --file deploy/Dockerfile --tag crossfeed:0.5.0 .
FROM python:3.11-slim

COPY pyproject.toml README.md /source/
COPY src /source/src
# The gateway's PostgreSQL is installed now, so that containers need no access to conda-forge.
ENV CROSSFEED_CACHE_DIR=/opt/crossfeed
RUN pip install --no-cache-dir '/source[clickhouse]' \
    && python -c 'from crossfeed.serving.sql.postgres.programs import locate_programs; locate_programs(None)' \
    && rm -r /source /opt/crossfeed/downloads \
    && useradd --uid 10001 --create-home --home-dir /var/lib/crossfeed crossfeed

USER 10001
WORKDIR /var/lib/crossfeed
# The package's directory is read-only for this user.
ENV NUMBA_CACHE_DIR=/var/lib/crossfeed/numba
ENTRYPOINT ["crossfeed"]
