"""Installs the default servers before `make test`, so that the first tests do not wait for one another."""

from concurrent.futures import ThreadPoolExecutor

from crossfeed.installation.binaries import get_executable

PROGRAM_NAMES = ("postgres", "mysqld", "mongod", "valkey-server", "etcd", "minio")

if __name__ == "__main__":
    with ThreadPoolExecutor(len(PROGRAM_NAMES)) as pool:
        list(pool.map(get_executable, PROGRAM_NAMES))
