"""Restricts a scan to the keys that the other side of a join or of a correlation has.

Each restriction removes only rows that have no effect, so any can be declined. Scans in one process exchange
their keys without SQL, as a `JoinRequest` allows. For query nodes, the keys become a constant list.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec

from crossfeed.serving.planning.plan import JoinedRows, JoinRequest, KeyMatch, ScanRequest
from crossfeed.serving.planning.rules import (
    Leaf,
    RuleSet,
    is_view,
    list_leaves,
    rename_source,
    split_equality,
)
from crossfeed.serving.planning.scan_emitter import PlannedScan, ScanEmitter
from crossfeed.serving.planning.steps import PendingStep
from crossfeed.serving.planning.values import build_key_test
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import describe_tree, find_input_aliases, split_conjunction
from crossfeed.serving.sql.emitter.operations import build_comparison_keys
from crossfeed.serving.sql.emitter.queries import LateSql

_MAX_OUTER_ROW_COUNT = 5_000


class _Equality(NamedTuple):
    """A row of the target has no effect unless `own` equals `other` for a row of the source `other_alias`."""

    own: tree.Scalar
    other: tree.Scalar
    other_alias: str


class ReducingEmitter(ScanEmitter):
    rules: RuleSet

    def _emit_sources(self, select: tree.Select) -> list[LateSql]:
        sources = super()._emit_sources(select)
        leaves = {leaf.source.alias: leaf for leaf in list_leaves(select.sources)}
        scans = [self._scans_by_alias[alias] for alias, leaf in leaves.items() if is_view(leaf.source)]
        # A scan with conditions is likely to be small, and its keys then reduce the others.
        scans.sort(key=lambda scan: not scan.is_filtered)
        equalities = {scan: list(_list_equalities(select, scan.table.alias, leaves)) for scan in scans}
        for index, scan in enumerate(scans):
            for number, equality in enumerate(equalities[scan]):
                # Each set of keys costs a query, and most of the gain is in the first.
                if self._add_key_condition(scan, equality, f"reduce {number}", leaves, scans[:index]):
                    break
        if self._options.placement == "local" and self._options.pushes_down:
            self._add_join_step(equalities, is_joined=len(leaves) > 1)
        for scan in scans:
            scan.is_complete = True
        return sources

    def _add_key_condition(
        self,
        scan: PlannedScan,
        equality: _Equality,
        optimization: str,
        leaves: dict[str, Leaf],
        earlier_scans: Sequence[PlannedScan],
    ) -> bool:
        """Add `own IN keys` to `scan`, if the other side of `equality` may be small. Return whether it is."""
        alias, other_scan = equality.other_alias, self._scans_by_alias.get(equality.other_alias)
        decision = self._decide(optimization, scan.table.alias)
        if not (decision and isinstance(equality.other, tree.ColumnReference)):
            return False
        if other_scan and (self._options.placement == "local" or not other_scan.is_filtered):
            return False
        if other_scan and alias not in leaves:
            if not other_scan.is_complete:
                return False
            own_key, other_key = self._lower_keys(scan, other_scan, equality)
            request = ScanRequest(
                other_scan.request.view_name,
                tuple(other_scan.conditions),
                (other_key,),
                limit=_MAX_OUTER_ROW_COUNT + 1,
            )
            rows = self.steps.add_step(lambda: request, decision, other_scan.number)
            keys = self._add_evaluation(
                "keys", lambda: f"FROM {rows.placeholder}", None, decision, _MAX_OUTER_ROW_COUNT
            )
            scan.conditions.append(build_key_test(own_key, keys.placeholder))
            return True
        if other_scan:
            if other_scan not in earlier_scans or _have_same_rows(scan, other_scan):
                return False
        elif alias not in leaves or not self._fix_rows(leaves[alias].source):
            return False
        with self._read_scanned_rows(scan.table):
            operands = [self._emit_scalar(equality.own), self._emit_scalar(equality.other)]
        own_sql, other_sql = build_comparison_keys("=", operands)

        def format_keys() -> str:
            table_sql = self._format_scan(other_scan, alias) if other_scan else self._format_source(alias)
            return f"SELECT {other_sql} FROM {table_sql} WHERE {other_sql} IS NOT NULL"

        source = leaves[alias].source
        keys = self._add_evaluation(
            "keys", format_keys, source if isinstance(source, tree.CteSource) else None, decision
        )
        scan.conditions.append(
            build_key_test(self.nodes.build_value(own_sql, scan.table.alias), keys.placeholder)
        )
        return True

    def _fix_rows(self, source: tree.Source) -> bool:
        """Give `source` the same rows in a step as in the query. Return whether that is possible."""
        if isinstance(source, tree.FunctionSource | tree.Join) or not self.rules.can_evaluate_first(source):
            return False
        if isinstance(source, tree.QuerySource | tree.ValuesSource):
            if not self._decide("materialize", source.alias):
                return False
            self._materialize_rows(source.alias)
        return True

    def _add_join_step(self, equalities: dict[PlannedScan, list[_Equality]], is_joined: bool) -> None:
        """Let the scans of one SELECT reduce each other, and let those of enclosing ones reduce them."""
        matches, outer_scans = [], []
        for scan, items in equalities.items():
            for equality in items:
                source = self._scans_by_alias.get(equality.other_alias)
                if source and (source in equalities or source.is_complete):
                    own_key, other_key = self._lower_keys(scan, source, equality)
                    matches.append(KeyMatch(scan.number, own_key, source.number, other_key))
                    outer_scans += [source] if source not in equalities else []
        if equalities and (is_joined or matches):
            step = self._register_scans(list(equalities), matches)
            for scan in outer_scans:
                step.prerequisites += scan.step.prerequisites or [self._register_scans([scan], [])]

    def _register_scans(self, scans: Sequence[PlannedScan], matches: Sequence[KeyMatch]) -> PendingStep:
        tables = tuple(
            JoinedRows(scan.number, scan.request.view_name, tuple(scan.conditions)) for scan in scans
        )
        step = self.steps.add_step(lambda: JoinRequest(tables, tuple(matches)), ("scan", 0))
        for scan in scans:
            scan.request = msgspec.structs.replace(scan.request, table_number=scan.number)
            scan.step.prerequisites.append(step)
        return step

    def _lower_keys(
        self, scan: PlannedScan, other_scan: PlannedScan, equality: _Equality
    ) -> tuple[Value, Value]:
        with self._read_scanned_rows(scan.table, other_scan.table):
            operands = [self._emit_scalar(equality.own), self._emit_scalar(equality.other)]
        own_sql, other_sql = build_comparison_keys("=", operands)
        return self.nodes.build_value(own_sql, scan.table.alias), self.nodes.build_value(
            other_sql, equality.other_alias
        )


def _list_equalities(select: tree.Select, alias: str, leaves: dict[str, Leaf]) -> Iterator[_Equality]:
    target = leaves[alias]
    conditions = [
        *target.join_conditions,
        *split_conjunction(select.condition if target.is_preserved else None),
    ]
    for operands in filter(None, map(split_equality, conditions)):
        for own, other in (operands, operands[::-1]):
            match list(find_input_aliases(other) or ()):
                case [other_alias] if other_alias != alias and find_input_aliases(own) == {alias}:
                    # On a row that an outer join pads with NULLs, any other expression has a value of no row.
                    is_preserved = other_alias in leaves and leaves[other_alias].is_preserved
                    if is_preserved or isinstance(other, tree.ColumnReference):
                        yield _Equality(own, other, other_alias)


def _have_same_rows(first: PlannedScan, second: PlannedScan) -> bool:
    """In a self-join of the same rows, the keys would rarely exclude any."""
    tables = (rename_source(scan.table, scan.table.alias, "") for scan in (first, second))
    return len({describe_tree((table.oid, table.conditions)) for table in tables}) == 1
