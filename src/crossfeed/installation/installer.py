"""Script that installs one conda-forge package with its dependencies: `installer.py MATCH_SPEC PREFIX`."""

import asyncio
import os
import sys
from pathlib import Path

import rattler


async def install_package(match_spec: str, prefix: Path) -> None:
    download_directory = prefix.parent / "downloads" / prefix.name
    records = await rattler.solve(
        ["conda-forge"],
        [match_spec],
        gateway=rattler.Gateway(cache_dir=download_directory / "repodata"),
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, prefix, cache_dir=download_directory / "packages", show_progress=False)


if __name__ == "__main__":
    asyncio.run(install_package(sys.argv[1], Path(sys.argv[2])))
    # Skips interpreter finalization, during which py-rattler can abort
    # (journal/decisions/testing/test-servers.md).
    os._exit(0)
