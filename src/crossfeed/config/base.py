"""The base class of every configuration section."""

import re
from typing import Annotated

from pydantic import AfterValidator, BaseModel, ConfigDict, Field


def _check_storage_url(url: str) -> str:
    if "://" in url and not re.match("s3://[^/]", url):
        raise ValueError("must be a directory or s3://bucket/prefix")
    return url


StorageUrl = Annotated[str, Field(min_length=1), AfterValidator(_check_storage_url)]


class Section(BaseModel):
    """An immutable TOML table that rejects unknown keys."""

    model_config = ConfigDict(extra="forbid", frozen=True, hide_input_in_errors=True)
