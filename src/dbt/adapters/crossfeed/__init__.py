"""The dbt adapter, which dbt finds by this package's name. It extends dbt-postgres."""

from dbt.adapters.base import AdapterPlugin

from dbt.adapters.crossfeed.adapter import CrossfeedAdapter, CrossfeedCredentials
from dbt.include import crossfeed

Plugin = AdapterPlugin(
    CrossfeedAdapter, CrossfeedCredentials, crossfeed.PACKAGE_PATH, dependencies=["postgres"]
)
