"""Switches for the shortcuts of the query path. None changes an answer."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Shortcuts:
    """All are on in a gateway. Tests and benchmarks compare a gateway with one in which a switch is off.

    journal/decisions/serving/typed-plan.md has the gain of each.

    Attributes:
        pushes_down: Lets scans filter, group and limit their rows in PostgreSQL's dialect.
        caches_shapes: Reuses the analysis of a query that differs only in the literals of WHERE.
        finishes_in_arrow: Computes the rest of a typed plan without DuckDB, if its scan returns few rows.
        encodes_cells: Encodes the few rows of a lookup from the kernel's words, without Arrow.
        reuses_key_programs: Compiles a lookup by an integer key once for each version, and not for each key.
        caches_constants: Keeps the result of a select list of constants, such as `SELECT 1`.
        maintains_results: Keeps the groups of large scans that recur, and updates them from the delta. See
            journal/decisions/serving/maintained-results.md.
        uses_rollups: Also keeps groups by day and by filtered columns, for scans with other literals.
        uses_change_log: Updates those groups from a log of the changed rows, and a repeat without planning
            its scan. See journal/decisions/serving/change-log.md.
        searches_top_groups: Computes only the groups that can be within a LIMIT, if there are very many. See
            journal/decisions/serving/top-groups.md.
    """

    pushes_down: bool = True
    caches_shapes: bool = True
    finishes_in_arrow: bool = True
    encodes_cells: bool = True
    reuses_key_programs: bool = True
    caches_constants: bool = True
    maintains_results: bool = True
    uses_rollups: bool = True
    uses_change_log: bool = True
    searches_top_groups: bool = True
