"""The `[NAME=]URL` arguments. Messages quote no part of one, because it may hold a password anywhere."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import parse_qsl

from crossfeed.config.loader import FILE_REFERENCE_PATTERN, expand_variables
from crossfeed.model.errors import ConfigError

_SOURCE_TYPES = {
    **dict.fromkeys(("postgresql", "postgres"), "postgres"),
    **dict.fromkeys(("mysql", "mariadb"), "mysql"),
    **dict.fromkeys(("mongodb", "mongodb+srv"), "mongodb"),
    **dict.fromkeys(("valkey", "valkeys", "redis", "rediss"), "valkey"),
    **dict.fromkeys(("clickhouse", "http", "https"), "clickhouse"),
    **{f"iceberg+{scheme}": "iceberg" for scheme in ("http", "https", "sqlite", "postgresql+psycopg")},
    **dict.fromkeys(("s3", "s3a", "file"), "delta"),
}
_ARGUMENT_PATTERN = re.compile(r"(?:([A-Za-z_][A-Za-z0-9_-]{0,62})=)?(.*)", re.DOTALL)
_PASSWORD_PATTERN = re.compile(r"^([^/]+//[^:/]*:)([^/]+)(?=@)")
_LONE_VALKEY_PASSWORD_PATTERN = re.compile(r"(?<=://)(?=[^:/]+@)")
_SECRET_PARAMETER_PATTERN = re.compile(
    r"([?&](\w*(?:password|secret|token|authMechanismProperties)\w*)=)([^&]+)", re.IGNORECASE
)


@dataclass
class SourceArgument:
    """One source.

    Attributes:
        urls: One per shard, for connecting.
        written_urls: The same URLs for the file, with `${VARIABLE}` for each secret.
        settings: The other keys of the source's section.
    """

    name: str
    type: str
    urls: list[str] = field(default_factory=list, repr=False)
    written_urls: list[str] = field(default_factory=list)
    settings: dict[str, str] = field(default_factory=dict)


def parse_arguments(arguments: Sequence[str]) -> list[SourceArgument]:
    sources: dict[str, SourceArgument] = {}
    secrets: dict[str, str] = {}
    for number, argument in enumerate(arguments, 1):
        name, text = _ARGUMENT_PATTERN.findall(argument.strip())[0]
        label = f"argument {number}"
        url = expand_variables(text, label)
        if "://" not in url and Path(url).expanduser().is_dir():
            source_type = "delta"
            text = url = str(Path(url).expanduser().resolve())
        elif (source_type := _SOURCE_TYPES.get(url.partition("://")[0], "")) == "" or "://" not in url:
            raise ConfigError(
                f"{label} is neither a source's URL nor an existing directory",
                "Use postgresql://, mysql://, iceberg+https://, mongodb://, valkey://, redis://, http:// "
                "(ClickHouse), or s3:// or a directory that contains Delta tables.",
            )
        source = sources.setdefault(
            (name or source_type).lower(), SourceArgument(name or source_type, source_type)
        )
        if source.urls and (not name or source.type != source_type or url in source.urls):
            raise ConfigError(
                f"{label} repeats the source name {source.name!r}",
                "Write NAME=URL, with another NAME for each source. Shards share a NAME and differ in URL.",
            )
        if source_type == "iceberg":
            source.settings = dict(parse_qsl(url.partition("?")[2]))
            if not source.settings.keys() <= {"catalog", "namespace"}:
                raise ConfigError(f"{label} has a parameter other than catalog and namespace")
            url, text = (item.removeprefix("iceberg+").partition("?")[0] for item in (url, text))
        source.urls.append(url)
        source.written_urls.append(_replace_secrets(source, text, secrets))
    return list(sources.values())


def _replace_secrets(source: SourceArgument, url: str, secrets: dict[str, str]) -> str:
    """Return `url` with variables in place of its secrets, which are added to `secrets` by variable."""

    def assign_variable(kind: str, secret: str) -> str:
        if re.fullmatch(r"\$\{\w+\}", secret):
            return secret
        name = f"{source.name}_{kind}".upper().replace("-", "_")
        if secrets.setdefault(name, secret) != secret:
            name += f"_{len(secrets)}"
            secrets[name] = secret
        return f"${{{name}}}"

    if source.type == "delta":
        return url
    # The patterns would take the colon and the slashes of a `${file:PATH}` for those of the URL.
    paths = FILE_REFERENCE_PATTERN.findall(url)
    url = FILE_REFERENCE_PATTERN.sub(lambda match: f"${{{paths.index(match[1])}}}", url)
    if source.type == "valkey":
        url = _LONE_VALKEY_PASSWORD_PATTERN.sub(":", url, count=1)
    url = _PASSWORD_PATTERN.sub(lambda match: match[1] + assign_variable("password", match[2]), url)
    url = _SECRET_PARAMETER_PATTERN.sub(lambda match: match[1] + assign_variable(match[2], match[3]), url)
    return re.sub(r"\$\{(\d+)\}", lambda match: f"${{file:{paths[int(match[1])]}}}", url) if paths else url
