"""The `[views.NAME.export]` section."""

from typing import Any

from pydantic import Field

from crossfeed.config.base import Section, StorageUrl


class ExportConfig(Section):
    """Where a view is published as a Delta Lake table.

    Attributes:
        options: S3 client settings. `load_config` makes them default to `storage.options`.
        retention_seconds: How long a version of the table stays readable after it has been replaced.
        max_outage_seconds: How long the export may fail or not run, and still continue from its last version.
    """

    url: StorageUrl
    options: dict[str, Any] | None = Field(default=None, repr=False)
    interval_seconds: float = Field(default=30.0, ge=0.1, le=3600)
    retention_seconds: float = Field(default=6 * 3600.0, ge=1)
    max_outage_seconds: float = Field(default=3600.0, ge=0, le=23 * 3600)
    # It lets Spark or delta-rs read only the changes between two versions. It is off because each commit then
    # reads every file that has lost a row. Turn it on for incremental consumers
    # (journal/decisions/serving/subscriptions.md).
    change_data_feed: bool = False

    @property
    def is_local(self) -> bool:
        return "://" not in self.url
