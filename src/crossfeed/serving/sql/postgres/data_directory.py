"""Creates the server's data directory. `initdb` runs once per process, and later directories are copies."""

import hashlib
import os
import shutil
import subprocess
import tempfile
import threading
from collections.abc import Iterator, Mapping
from contextlib import suppress
from importlib import resources
from pathlib import Path

from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.serving.sql.postgres.programs import (
    INSTALLATION_HINT,
    get_owner,
    locate_programs,
    spawn_program,
)

OWNER_ROLE = "crossfeed_owner"
# A program enters its directory before it drops privileges, and this link needs no access to the ancestors.
WORKING_DIRECTORY = "/proc/self/cwd"
_MEMORY_DIRECTORY = Path("/dev/shm")
_MIN_FREE_BYTES = 16 * 2**20
_ZERO_PAGE = bytes(8192)

_lock = threading.Lock()
# By program directory: each file's content, or None for a directory. Parents come first.
_images: dict[Path, dict[Path, bytes | None]] = {}


def has_free_space(directory: Path) -> bool:
    """Return whether the file system of `directory`, which need not exist, has room for a data directory."""
    with suppress(OSError):
        directory.parent.mkdir(parents=True, exist_ok=True)
        return shutil.disk_usage(directory.parent).free >= _MIN_FREE_BYTES
    return False


def remove_data_directories(directory: Path) -> None:
    """Remove `directory`, and any that `create_memory_directory` has made in its place."""
    for path in (directory, *_MEMORY_DIRECTORY.glob(f"{_get_memory_prefix(directory)}*")):
        shutil.rmtree(path, ignore_errors=True)


def create_memory_directory(directory: Path) -> Path:
    """Return an empty directory in shared memory, which replaces `directory` while its disk is full."""
    return Path(tempfile.mkdtemp(prefix=_get_memory_prefix(directory), dir=_MEMORY_DIRECTORY))


def _get_memory_prefix(directory: Path) -> str:
    return f"crossfeed-{hashlib.sha256(bytes(directory.absolute())).hexdigest()[:16]}-"


def create_data_directory(directory: Path, programs: Path) -> None:
    """Fill the new or empty `directory` with a database that has the objects of setup.sql, and no views."""
    directory.mkdir(0o700, parents=True, exist_ok=True)
    owner = get_owner()
    os.chown(directory, *owner)
    with _lock:
        if programs not in _images:
            _initialize_database(directory, programs)
            _images[programs] = {
                path.relative_to(directory): None if path.is_dir() else path.read_bytes()
                for path in sorted(directory.rglob("*"))
            }
            return
    for relative_path, content in _images[programs].items():
        path = directory / relative_path
        if content is None:
            path.mkdir()
        else:
            path.write_bytes(content)
        os.lchown(path, *owner)


def prepare_image(directory: Path, program_directory: Path | None) -> None:
    """Run `initdb` in the temporary `directory`, for processes that are forked later. They report errors."""
    with suppress(CrossfeedError, OSError):
        create_data_directory(directory, locate_programs(program_directory))
    shutil.rmtree(directory, ignore_errors=True)


def _initialize_database(directory: Path, programs: Path) -> None:
    _run_program(
        [
            *(programs / "initdb", "-D", WORKING_DIRECTORY, f"--username={OWNER_ROLE}", "--auth=trust"),
            *("--encoding=UTF8", "--locale=C", "--locale-provider=builtin", "--builtin-locale=C.UTF-8"),
            *("--no-sync", "--data-checksums", "--wal-segsize=1", "--text-search-config=english"),
            *("--set=wal_recycle=off", "--set=fsync=off", "--set=dynamic_shared_memory_type=mmap"),
        ],
        directory,
    )
    _run_program(
        [programs / "postgres", "--single", "-D", WORKING_DIRECTORY, "-j", "--exit_on_error=on", "postgres"],
        directory,
        resources.files(__package__).joinpath("setup.sql").read_bytes(),
    )


def _run_program(command: list[str | Path], directory: Path, input_data: bytes = b"") -> None:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    process = spawn_program(command, directory, **pipes)
    _, error_output = process.communicate(input_data)
    if process.returncode:
        raise ConfigError(
            f"{command[0]} failed in {directory}: {error_output.decode(errors='replace').strip()[-500:]}",
            f"The user with id {get_owner()[0]} must be able to run it. {INSTALLATION_HINT}",
        )


def find_truncated_file(directory: Path, programs: Path) -> Path | None:
    """Return a table or index that has lost pages. No checksum shows that, and a scan just ends early."""
    for path, content in _list_relation_files(programs):
        try:
            if (directory / path).stat().st_size < len(content):
                return path
        except OSError:
            return path
    return None


def find_zeroed_file(directory: Path, programs: Path) -> Path | None:
    """Return a table or index in which a page has become zeros. PostgreSQL reads that as an empty page."""
    for path, content in _list_relation_files(programs):
        with suppress(OSError):
            data = (directory / path).read_bytes()
            for offset in range(0, len(content), len(_ZERO_PAGE)):
                if data.startswith(_ZERO_PAGE, offset) and not content.startswith(_ZERO_PAGE, offset):
                    return path
    return None


def read_relation_caches(directory: Path) -> dict[Path, bytes]:
    """Return the files from which each new backend reads the catalogs' definitions. They have no checksum."""
    contents = {}
    with suppress(OSError):
        for path in directory.rglob("pg_internal.init"):
            contents[path] = path.read_bytes()
    return contents


def remove_changed_caches(contents: Mapping[Path, bytes]) -> None:
    """Remove the files that differ from `contents`. The next backend reads the catalogs instead."""
    for path, content in contents.items():
        with suppress(OSError):
            if path.read_bytes() != content:
                path.unlink()


def _list_relation_files(programs: Path) -> Iterator[tuple[Path, bytes]]:
    for path, content in _images[programs].items():
        if content and path.parts[0] in ("base", "global") and path.name.isdigit():
            yield path, content
