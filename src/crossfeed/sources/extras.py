"""Connectors whose libraries are optional dependencies."""

import importlib.util

from crossfeed.model.errors import ConfigError


def check_extra(source_type: str, package_name: str) -> None:
    """Raise `ConfigError` unless the extra that is named after `source_type` has installed the package."""
    if not importlib.util.find_spec(package_name.replace("-", "_")):
        raise ConfigError(
            f'A source has type = "{source_type}", but the package {package_name} is not installed',
            f"In Crossfeed's directory, run: pip install '.[{source_type}]'",
        )
