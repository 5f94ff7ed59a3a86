"""The hosts of a URL on which the pipeline may have created a slot."""

import logging
import re
import threading

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from crossfeed.model.errors import CrossfeedError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.postgres.client.connection import has_several_hosts, probe_server
from crossfeed.sources.postgres.client.names import get_object_name
from crossfeed.sources.postgres.client.pooler import PoolerError

_logger = logging.getLogger(__name__)


def list_server_urls(context: ShardContext) -> list[str]:
    """Return a connection string for each host, unless it is a standby or a pooler, or lacks the database.

    A standby's slot may be the failover copy of the one in use. DROP DATABASE also drops the slots.
    """

    def may_have_slot(address: dict[str, str]) -> bool:
        try:
            return bool(probe_server(context, threading.Event(), target_session_attrs="any", **address)[0])
        except PoolerError:  # No retry can get through it.
            _logger.warning(
                "a previous URL of %s leads to a pooler. Unless the current one leads to the same database, "
                "drop the slot and the publication named %s there",
                context.label,
                get_object_name(context),
            )
            return False
        except (CrossfeedError, psycopg.Error) as error:
            return not re.search('database ".*" does not exist', str(error))

    if not has_several_hosts(context):
        return [context.url] if may_have_slot({}) else []
    parameters = conninfo_to_dict(context.url)
    lists: dict[str, list[str]] = {
        key: str(parameters[key]).split(",") for key in ("host", "hostaddr", "port") if key in parameters
    }
    addresses = [
        {key: values[index % len(values)] for key, values in lists.items()}  # One port serves all hosts.
        for index in range(max(map(len, lists.values())))
    ]
    return [make_conninfo(context.url, **address) for address in addresses if may_have_slot(address)]
