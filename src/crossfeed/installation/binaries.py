"""Locates server executables, and installs their conda-forge package on first use.

Each package has its own prefix. A marker file is written last, so a prefix without one is the
remainder of an interrupted installation and is replaced.
"""

import fcntl
import os
import shutil
import subprocess
import sys
from pathlib import Path

from crossfeed.model.errors import CrossfeedError

CACHE_DIRECTORY_VARIABLE = "CROSSFEED_CACHE_DIR"

# Executable name prefixes -> (conda-forge package, default version).
_PACKAGES = {
    ("postgres", "pg", "psql", "initdb"): ("postgresql", "18"),
    ("mysqld",): ("mysql-server", "8.4"),
    ("mongo",): ("mongodb", "8"),
    ("valkey",): ("valkey-server", "9"),
    ("redis",): ("redis-server", "8"),
    ("etcd",): ("etcd", "3"),
    ("minio",): ("minio-server", "2025"),
}


def get_cache_directory() -> Path:
    """Return the directory that holds the installed packages of the current user."""
    if override := os.environ.get(CACHE_DIRECTORY_VARIABLE):
        return Path(override).expanduser().resolve()
    if os.geteuid() == 0:
        # PostgreSQL then runs as an unprivileged user, who cannot read root's home directory.
        return Path("/var/cache/crossfeed")
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "crossfeed"


def get_executable(name: str, version: str | None = None) -> Path:
    """Return the path of a program such as `psql` or `mongos`, installing its package if necessary.

    `version` is a prefix of the package's version, such as "16" or "17.4".
    """
    for name_prefixes, (package, default_version) in _PACKAGES.items():
        if name.startswith(name_prefixes):
            executable = _ensure_installed(package, version or default_version) / "bin" / name
            if executable.exists():
                return executable
    package_names = ", ".join(package for package, _ in _PACKAGES.values())
    raise CrossfeedError(f"No executable named {name!r} is in the packages {package_names}.")


def _ensure_installed(package: str, version: str) -> Path:
    cache_directory = get_cache_directory()
    prefix = cache_directory / f"{package}-{version}"
    marker = prefix / ".installed"
    if marker.exists():
        return prefix
    if not cache_directory.exists():
        cache_directory.mkdir(parents=True, exist_ok=True)
        cache_directory.chmod(0o755)
    with (cache_directory / f"{prefix.name}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not marker.exists():
            if prefix.exists():
                shutil.rmtree(prefix)
            _run_installer(f"{package} {version}.*", prefix, lock_file.fileno())
            marker.touch()
    return prefix


def _run_installer(match_spec: str, prefix: Path, lock_descriptor: int) -> None:
    """Install in a child process, which has its own umask and keeps the lock if this process dies."""
    result = subprocess.run(
        [sys.executable, "-P", Path(__file__).with_name("installer.py"), match_spec, prefix],
        pass_fds=[lock_descriptor],
        umask=0o022,
        capture_output=True,
        text=True,
    )
    if result.returncode != 0:
        raise CrossfeedError(
            f"Cannot install {match_spec!r} from conda-forge into {prefix} "
            f"(exit code {result.returncode}):\n{result.stderr[-1000:]}",
            hint=f"Check that conda.anaconda.org is reachable and that the disk has 2 GB free. "
            f"{CACHE_DIRECTORY_VARIABLE} selects another directory.",
        )
