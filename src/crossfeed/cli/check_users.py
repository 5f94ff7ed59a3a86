"""The warnings of `crossfeed check` about row filters that hide less than they seem to."""

from collections.abc import Iterator
from contextlib import suppress

from crossfeed.config.pipeline import Config
from crossfeed.config.sql_views import SqlViews, add_sql_views
from crossfeed.model.errors import ConfigError
from crossfeed.planner.references import list_views


def list_filter_warnings(config: Config, sql_views: SqlViews) -> Iterator[str]:
    """`sql_views` are those that statements have defined in the pipeline."""
    view_sql = add_sql_views(config, sql_views).view_sql
    for user_name, user in config.gateway.users.items():
        for name in user.list_unknown_filters([*view_sql, *sql_views]):
            yield (
                f"gateway.users.{user_name}.row_filters names {name!r}, which is no view, so that user is "
                "denied every view without a filter. Correct the name, or list it in `views` too if a "
                "statement will create it."
            )
        filtered_names = {name.lower() for name in user.row_filters}
        for name in user.views or ():
            if name in view_sql and name.lower() not in filtered_names:
                with suppress(ConfigError):  # The view's own check reports it.
                    if inputs := [
                        item for item in list_views(name, view_sql) if item.lower() in filtered_names
                    ]:
                        yield (
                            f"{user_name} may read {name!r} in full, which reads the filtered view "
                            f"{inputs[0]!r}. A row filter does not carry over."
                        )
