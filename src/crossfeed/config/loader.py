"""Reading of the configuration file, with messages that name the key at fault."""

import difflib
import os
import re
import tomllib
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote

import pydantic
from pydantic_core import ErrorDetails

from crossfeed.config.base import Section
from crossfeed.config.pipeline import METADATA_FILE_NAME, Config
from crossfeed.model.errors import ConfigError, ConfigErrorGroup, ProblemList

_MAX_FILE_SIZE = 8 << 20
_MAX_ERROR_COUNT = 20
FILE_REFERENCE_PATTERN = re.compile(r"\$\{file:([^}]+)\}")
_VARIABLE_PATTERN = re.compile(r"\$\{([A-Za-z_][A-Za-z0-9_]*)\}|" + FILE_REFERENCE_PATTERN.pattern)
_URL_UP_TO_PASSWORD_PATTERN = re.compile(r"[a-z+]+://[^:@/]*:")
_URL_UP_TO_PARAMETER_PATTERN = re.compile(r"[a-z+]+://.*[?&]\w*password=", re.IGNORECASE)
_PERCENT_ENCODED_PATTERN = re.compile(r'[^!-~]|["#%<>?\\^`{|}]')
_PATTERN_REQUIREMENTS = {
    "sources": "a source's name has at most 63 ASCII letters, digits, _ and -, and starts with a letter or _",
    "metadata": "must be etcd://HOST:PORT, or etcds://HOST:PORT for TLS",
    "gateway": 'must be a size or a share of memory, such as "4GB" or "40%"',
}


def load_config(path: Path) -> Config:
    """Parse and validate the file at `path`. Relative paths in it are relative to its directory."""
    try:
        if path.stat().st_size > _MAX_FILE_SIZE:
            raise ConfigError(f"{path} is larger than the limit of {_MAX_FILE_SIZE} bytes")
        text = path.read_text(encoding="utf-8-sig")
        document = tomllib.loads(text)
        if not document:
            raise ConfigError(f"{path} has no settings", "`crossfeed init URL...` writes a starting file.")
        document = expand_variables(document, "", path.parent)
        config = Config.model_validate(document)
        config.cluster.read_secret()
        config._path = path.absolute()
        return _resolve_paths(config, path.absolute()).add_clock_source()
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from None
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path} is not UTF-8 text: {error}", "Save the file as UTF-8.") from None
    except tomllib.TOMLDecodeError as error:
        raise ConfigError(f"{path} is not valid TOML: {error}", _suggest_syntax_fix(text, error)) from None
    except RecursionError:
        raise ConfigError(f"{path} nests arrays or tables too deeply") from None
    except pydantic.ValidationError as error:
        # A misspelled key is also reported as a missing one of the same section.
        misspelled = {item["loc"][:-1] for item in error.errors() if item["type"] == "extra_forbidden"}
        details = [
            item for item in error.errors() if item["type"] != "missing" or item["loc"][:-1] not in misspelled
        ]
        errors = [_describe_validation_error(path, document, item) for item in details[:_MAX_ERROR_COUNT]]
        raise ConfigErrorGroup(errors) from None


def _suggest_syntax_fix(text: str, error: tomllib.TOMLDecodeError) -> str | None:
    """Name the character at fault. The line is never quoted, because it may hold a password."""
    if not (position := re.search(r"at line (\d+), column (\d+)", str(error))):
        return None
    line, column = text.split("\n")[int(position[1]) - 1], int(position[2]) - 1
    character = line[column : column + 1]
    if line.lstrip().startswith("```"):
        return "Remove the Markdown code fence."
    if not character.isascii():
        name = unicodedata.name(character, "unnamed")
        return f"Replace the character U+{ord(character):04X} ({name}) there by its ASCII form."
    if "\\" in line[:column]:
        return "A backslash starts an escape sequence between double quotes. Use 'single quotes' instead."
    if character == ",":
        return "Write numbers as 2000 or 0.09, and put no comma after a value."
    if str(error).startswith("Invalid value"):
        return 'Write text between quotes, as in type = "postgres".'
    return None


def expand_variables(value: Any, key_path: str, directory: Path = Path()) -> Any:
    """Replace `${NAME}` and `${file:PATH}` in every string except view SQL.

    A URL's password is percent-encoded. A relative `PATH` is relative to `directory`.
    """
    if key_path.startswith("views.") and key_path.endswith(".sql") and isinstance(value, str):
        return value
    if isinstance(value, dict):
        expanded, problems = {}, ProblemList()
        for key, item in value.items():
            with problems.collect():
                expanded[key] = expand_variables(item, f"{key_path}.{key}" if key_path else key, directory)
        problems.raise_errors()
        return expanded
    if isinstance(value, list):
        return [expand_variables(item, key_path, directory) for item in value]
    if not isinstance(value, str):
        return value

    def get_replacement(match: re.Match[str]) -> str:
        if match[1] and match[1] not in os.environ:
            raise ConfigError(
                f"{key_path} uses the environment variable {match[1]}, which is not set",
                f"Run `export {match[1]}=...` first.",
            )
        # The colon and the slashes in an earlier `${file:PATH}`, such as a user name, are not the URL's.
        before, after = FILE_REFERENCE_PATTERN.sub("_", value[: match.start()]), value[match.end() :]
        is_in_user_info = _URL_UP_TO_PASSWORD_PATTERN.fullmatch(before) and after.startswith("@")
        is_password = is_in_user_info or _URL_UP_TO_PARAMETER_PATTERN.fullmatch(before)
        text = os.environ[match[1]] if match[1] else _read_secret_file(directory, match[2], key_path)
        return quote(os.fsencode(text), safe="") if is_password else text

    return _VARIABLE_PATTERN.sub(get_replacement, value)


def _read_secret_file(directory: Path, name: str, key_path: str) -> str:
    """Return the file's text, without a BOM and trailing line breaks. No message quotes any of it."""
    try:
        if text := (directory / Path(name).expanduser()).read_text(encoding="utf-8-sig").rstrip("\r\n"):
            return text
        problem = "is empty"
    except UnicodeDecodeError:
        problem = "is not UTF-8 text"
    except (OSError, RuntimeError, ValueError) as error:
        problem = f"cannot be read: {getattr(error, 'strerror', error)}"
    raise ConfigError(f"{key_path} uses the file {directory / name}, which {problem}")


def _resolve_paths(config: Config, config_path: Path) -> Config:
    def resolve(path: str | Path) -> Path:
        try:
            return (config_path.parent / Path(path).expanduser()).resolve()
        except (RuntimeError, ValueError) as error:
            raise ConfigError(f"{config_path}: the path {str(path)!r} is invalid: {error}") from None

    def resolve_url(url: str) -> str:
        return url if "://" in url else str(resolve(url))

    def resolve_fields(section: Section, **updates: Any) -> Section:
        paths = {name: resolve(value) for name, value in section if isinstance(value, Path)}
        return section.model_copy(update=updates | paths)

    def check_no_credentials(url: str, section_name: str) -> None:
        # The URL is stored in the metadata, and shown in messages.
        if "://" in url and re.search("[@?]", url):
            raise ConfigError(
                f"{config_path}: {section_name}.url contains credentials or options",
                "Write s3://BUCKET/PREFIX, and put access_key_id and secret_access_key in "
                f"[{section_name}.options].",
            )

    storage, views = config.storage, dict(config.views)
    check_no_credentials(storage.url, "storage")
    section_names = {resolve_url(storage.url.rstrip("/")): "storage"}
    for name, export in config.exports.items():
        section_name, url = f"views.{name}.export", resolve_url(export.url).rstrip("/") or "/"
        check_no_credentials(url, section_name)
        if character := _PERCENT_ENCODED_PATTERN.search(url):
            raise ConfigError(
                f"{config_path}: {section_name}.url is {url}, which contains {character[0]!r}. Polars "
                "returns deleted rows from a table whose location needs percent-encoding",
                "Choose a location whose whole path has no spaces, quotes, %, # or non-ASCII characters.",
            )
        if (other := section_names.setdefault(url, section_name)) != section_name:
            raise ConfigError(
                f"{config_path}: {section_name}.url equals {other}.url", "Give each table its own location."
            )
        options = storage.options if export.options is None else export.options
        views[name] = views[name].model_copy(
            update={"export": resolve_fields(export, url=url, options=options)}
        )
    local_directory = resolve(storage.url if storage.is_local else f"{config_path.stem}.state")
    if storage.local_directory and not config.metadata:
        _check_metadata_moved(local_directory, resolve(storage.local_directory))
    sources = {
        name: source.model_copy(update={"urls": [resolve_url(url) for url in source.urls]})
        for name, source in config.sources.items()
        if source.type == "delta"
    }
    return config.model_copy(
        update={
            "storage": resolve_fields(storage, url=resolve_url(storage.url), local_directory=local_directory),
            "metadata": config.metadata and resolve_fields(config.metadata),
            "cluster": resolve_fields(config.cluster),
            "gateway": resolve_fields(config.gateway),
            "sources": config.sources | sources,
            "views": views,
        }
    )


def list_key_names(section: type[Section] = Section) -> Iterator[str]:
    for subclass in section.__subclasses__():
        yield from subclass.model_fields
        yield from list_key_names(subclass)


def _describe_validation_error(path: Path, document: dict[str, Any], details: ErrorDetails) -> ConfigError:
    location = [str(part) for part in details["loc"] if part != "[key]"]
    if location[:1] == ["sources"] and len(location) > 2:
        del location[2]  # The source's type, which pydantic adds to the location.
    key = ".".join(location)
    match details["type"]:
        case "extra_forbidden":
            names = difflib.get_close_matches(location[-1], set(list_key_names()) - {location[-1]}, n=1)
            hint = f"Did you mean {names[0]!r}?" if names else "Remove it, or move it to its section."
            return ConfigError(f"{path}: unknown key {key}", hint)
        case "missing":
            return ConfigError(
                f"{path}: the key {key} is missing", "Add it; see docs/reference/configuration.md."
            )
        case "union_tag_invalid" | "union_tag_not_found":
            given = document["sources"][location[1]].get("type")
            problem = "is missing" if given is None else f"cannot be {given!r}"
            hint = 'Use "postgres", "mysql", "mongodb", "valkey", "delta", "iceberg" or "clickhouse".'
            return ConfigError(f"{path}: {key}.type {problem}", hint)
        case "list_type":
            return ConfigError(f"{path}: {key} must be a list", f'Write {location[-1]} = ["..."].')
        case "string_pattern_mismatch" if location[0] in _PATTERN_REQUIREMENTS:
            return ConfigError(f"{path}: {key}: {_PATTERN_REQUIREMENTS[location[0]]}")
    message = details["msg"].removeprefix("Value error, ")
    return ConfigError(f"{path}: {key}: {message}" if key else f"{path}: {message}")


def _check_metadata_moved(default_directory: Path, directory: Path) -> None:
    """Without its metadata file, a pipeline would start anew and abandon its replication slots."""
    default_path = default_directory / METADATA_FILE_NAME
    # `Path.exists` raises for a directory without permissions, which later checks report.
    if os.access(default_path, os.F_OK) and not os.access(directory / METADATA_FILE_NAME, os.F_OK):
        raise ConfigError(
            f"storage.local_directory has no {METADATA_FILE_NAME}, but {default_path} exists",
            f"Stop Crossfeed, and move {default_path}* to {directory}. If that file belongs to another "
            "pipeline, give this one its own storage.url.",
        )
