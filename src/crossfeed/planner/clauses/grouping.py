"""Binds `GROUP BY`, and lowers each aggregate function to accumulators and an expression over them."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace

from crossfeed.model.errors import ConfigError
from crossfeed.planner.clauses.aggregate_calls import (
    EXACT_TYPE_PATTERN,
    SUMMED_TYPES,
    bind_call,
    build_ordered_call,
    find_quantile,
    guard_value,
)
from crossfeed.planner.clauses.derived import Call, DerivedCall, build_aggregate, build_union, create_variable
from crossfeed.planner.clauses.moments import MOMENT_FUNCTIONS, lower_moments
from crossfeed.planner.clauses.state import (
    Bound,
    QueryState,
    iterate_expression,
    transform_expression,
)
from crossfeed.planner.logical import Applied, Block
from crossfeed.planner.restrictions import SUPPORTED_AGGREGATES, UNNEST_FUNCTIONS
from crossfeed.planner.scalar import Scalar, Variable
from crossfeed.planner.scope import Scope
from crossfeed.planner.source_types.numerics import NUMERIC
from crossfeed.planner.source_types.terms import format_parameters
from crossfeed.planner.syntax import Node, build_refusal

EXACT_SUM_FUNCTIONS = {"DOUBLE": "sum_doubles_exactly", "VARCHAR": "sum_texts_exactly"}
"""By element type, the functions of a list that stand for an `exact_sum` in `Query.syntax`."""

_ACCUMULATED_FUNCTIONS = ("count", "sum", "avg", "min", "max", "arg_min", "arg_max", "any_value")


def is_aggregate(node: Node) -> bool:
    return node["class"] == "FUNCTION" and node["function_name"].lower() in SUPPORTED_AGGREGATES


def is_scalar(node: Node) -> bool:
    """Return whether `node` depends on its own row alone."""
    return not any(
        is_aggregate(part)
        or part["class"] in ("SUBQUERY", "WINDOW")
        or part.get("function_name", "").lower() in UNNEST_FUNCTIONS
        for part in iterate_expression(node)
    )


def _collect_names(node: Node) -> set[str]:
    return {part["column_names"][0].lower() for part in iterate_expression(node) if "column_names" in part}


def get_identity(value: Scalar) -> str:
    return value.format_sql(lambda variable: f"\0{id(variable)}")


def check_own_columns(scope: Scope, operands: Sequence[Bound]) -> None:
    """In SQL, an aggregate that reads only columns of an enclosing query aggregates that query's rows."""
    outer_values = (
        [*(c.value for c in scope.outer.columns), *scope.outer.aliases.values()] if scope.outer else []
    )
    outer = {variable for value in outer_values if isinstance(value, Scalar) for variable in value.variables}
    if outer >= {variable for operand in operands for variable in operand.value.variables} > set():
        raise build_refusal(
            "an aggregate of only the enclosing query's columns in a subquery", "Move it to that query."
        )


class Grouping:
    """Collects the keys and the aggregates of one `SELECT`. `bind_value` binds over the ungrouped rows.

    `sets` has the indexes of the keys in each grouping set, if there are several.
    """

    def __init__(
        self, state: QueryState, bind_value: Callable[[Node], Bound], sets: Sequence[Sequence[int]] = ()
    ) -> None:
        self.key_syntax: list[Node] = []
        self.keys: list[Bound] = []
        self._state = state
        self._bind_value = bind_value
        self._keys: dict[Variable, Scalar] = {}
        self._key_values: dict[str, Bound] = {}
        self._subquery_keys: dict[str, Bound] = {}
        self._calls: dict[Call, Variable] = {}
        self._summaries: dict[DerivedCall, Variable] = {}
        self._sets = sets
        self._column_keys: set[str] = set()
        self._omissions: dict[Variable, Bound] = {}  # For each key, whether a group's set lacks it.

    def add_hidden_key(self, value: Scalar) -> Scalar:
        variable = create_variable(value, "key")
        self._keys[variable] = value
        return replace(Scalar.from_variable(variable), source_type=value.source_type)

    def add_key(self, node: Node) -> None:
        bound = self._bind_value(node)
        key = self._state.bind_key(bound, is_ordered=False)
        is_constant = key.syntax["class"] == "CONSTANT"  # It would stand for a position in the select list.
        self.key_syntax.append(
            self._state.build_syntax("coalesce($1)", key.syntax) if is_constant else key.syntax
        )
        result = stored = Bound(self.add_hidden_key(key.value), key.syntax)
        if key.value.parts != bound.value.parts:
            result = self._add_first_spelling(bound, [], "min")
        elif bound.value.type in ("FLOAT", "DOUBLE"):
            result = self._restore_sign(bound, result)
        if self._sets:
            if not bound.value.variables or get_identity(bound.value) in self._key_values:
                raise build_refusal("a constant or repeated key in GROUPING SETS, ROLLUP or CUBE")
            self._column_keys |= {get_identity(bound.value)} if node["class"] == "COLUMN_REF" else set()
            syntax = self._state.build_syntax("grouping($1)", key.syntax)
            omission = Bound(Scalar.from_variable(Variable("grouping", "BIGINT")), syntax)
            self._omissions[stored.value.variables[0]] = omission
            if result is not stored:
                result = guard_value(self._state, self._state.bind_template("$1 = 0", omission), result)
        self.keys.append(result)
        if not is_scalar(node):
            self._subquery_keys[self._state.sandbox.format_expression(node)] = result
        if bound.value.variables:
            self._key_values[get_identity(bound.value)] = result

    def lower_expression(self, node: Node) -> Node:
        """Return `node` over the groups, with names for its keys and its aggregates."""
        return transform_expression(node, self._find_replacement)

    def lower_having(self, node: Node, aliases: Iterable[str]) -> Node:
        """In DuckDB, each of `aliases` hides a column of its name, unless that is a key."""
        names = frozenset(map(str.lower, aliases)) & {
            column.name.lower() for column in self._state.scope.columns
        }
        return transform_expression(node, lambda part: self._find_replacement(part, names))

    def finish(self, is_correlated: bool) -> None:
        """Make the groups the rows of the query."""
        state = self._state
        if self._sets and is_correlated:
            raise build_refusal("GROUPING SETS, ROLLUP or CUBE in a correlated subquery")
        groups = self._unite_sets() if self._sets else self._build_groups(self._keys, is_correlated)
        state.block = Block((groups,))
        self.keys += self._omissions.values()
        columns = []
        for column in state.scope.columns:
            if not isinstance(column.value, Scalar):
                continue
            if key := self._key_values.get(get_identity(column.value)):
                columns.append(replace(column, value=key.value))
            elif not column.value.variables:
                columns.append(column)
        state.set_scope(Scope(tuple(columns), state.scope.outer))

    def _build_groups(self, keys: Mapping[Variable, Scalar], is_correlated: bool = False) -> Applied:
        return build_aggregate(self._state.block, keys, self._calls, not keys, is_correlated, self._summaries)

    def _unite_sets(self) -> Applied:
        results, branches = [*self._calls.values(), *self._summaries.values()], []
        for indexes in self._sets:
            keys = {key: value for index, (key, value) in enumerate(self._keys.items()) if index in indexes}
            values = [
                Scalar.from_variable(key) if key in keys else Scalar((f"CAST(NULL AS {key.type})",), key.type)
                for key in self._keys
            ]
            values += [Scalar((f"CAST({int(key not in keys)} AS BIGINT)",), "BIGINT") for key in self._keys]
            branches.append(
                (Block((self._build_groups(keys),)), [*values, *map(Scalar.from_variable, results)])
            )
        omissions = (bound.value.variables[0] for bound in self._omissions.values())
        return build_union(branches, [*self._keys, *omissions, *results])

    def _lower_grouping_function(self, node: Node) -> Bound:
        bits = []
        for child in node["children"]:
            key = self._key_values.get(get_identity(self._bind_value(child).value))
            if key is None:
                raise ConfigError("an argument of GROUPING is not a key of GROUP BY")
            omissions = [*self._omissions.values()] or [self._state.bind_template("0")] * len(self.keys)
            bits.append(omissions[self.keys.index(key)])
        terms = " + ".join(f"${number} * {2 ** (len(bits) - number)}" for number in range(1, len(bits) + 1))
        return self._state.bind_template(f"CAST({terms} AS BIGINT)", *bits)

    def _find_replacement(self, node: Node, parameters: frozenset[str] = frozenset()) -> Node | None:
        """`parameters` are aliases or lambda parameters, which shadow the keys of the same name."""
        if node.get("syntax_type") == "LAMBDA_KEYWORD":
            names = parameters | _collect_names(node["lhs"])
            body = transform_expression(node["expr"], lambda part: self._find_replacement(part, names))
            return node | {"expr": body}
        if is_aggregate(node):
            return self._state.create_reference(self._lower_aggregate(node))
        if node["type"] == "GROUPING_FUNCTION":
            return self._state.create_reference(self._lower_grouping_function(node))
        if self._subquery_keys and (
            key := self._subquery_keys.get(self._state.sandbox.format_expression(node))
        ):
            return self._state.create_reference(key)
        if self._key_values and is_scalar(node) and parameters.isdisjoint(_collect_names(node)):
            with suppress(ConfigError):  # A part of a lambda cannot be bound by itself.
                identity = get_identity(self._bind_value(node).value)
                # In a grouping set, a subquery's column can be NULL where its expression is not.
                is_other_key = self._sets and identity in self._column_keys and node["class"] != "COLUMN_REF"
                if not is_other_key and (key := self._key_values.get(identity)):
                    return self._state.create_reference(key)
        return None

    def _lower_aggregate(self, node: Node) -> Bound:
        state, bound_call = self._state, bind_call(self._state, node, self._bind_value)
        name, arguments = bound_call.name, bound_call.arguments
        check_own_columns(state.scope, bound_call.operands)
        if name in MOMENT_FUNCTIONS and not bound_call.is_distinct:
            return lower_moments(state, bound_call, self._add_exact_sum, self._add_count)
        if name not in _ACCUMULATED_FUNCTIONS or bound_call.order:
            template = build_ordered_call(state, bound_call)
            summary_call = replace(template.build_call(), quantile=find_quantile(bound_call, template))
            variable = self._summaries.setdefault(summary_call, template.create_variable(state))
            summary = template.build_result(state, variable)
            return state.bind_template("coalesce($1, 0)", summary) if name == "regr_count" else summary
        if len(arguments) == 2:
            condition = state.bind_template("$1 IS NOT NULL AND $2 IS NOT NULL", *arguments)
            value, key = (guard_value(state, condition, argument) for argument in arguments)
            return self._add_first_spelling(value, [state.bind_key(key, is_ordered=True)], name[-3:])
        if name == "count":
            keys = [
                state.bind_key(item, is_ordered=False) if node["distinct"] else item for item in arguments
            ]
            return state.bind_template("coalesce($1, 0)", self._add_count(keys, node["distinct"]))
        [argument] = arguments
        if name == "any_value":
            return self._add_first_spelling(argument, [], "min")
        if name in ("min", "max"):
            keys = [state.bind_key(argument, is_ordered=True)]
            if argument.value.source_type or "INTERVAL" in argument.value.type:
                return self._add_first_spelling(argument, keys, name)
            return self._add_first_value(argument, keys, name)
        is_decimal = argument.value.type.startswith("DECIMAL")
        if summed_type := SUMMED_TYPES.get(argument.value.type):
            argument = state.bind_template(f"CAST($1 AS {summed_type})", argument)
        is_numeric = argument.value.source_type == NUMERIC and not node["distinct"]
        if is_numeric or argument.value.type == "DOUBLE":
            total, count = self._lower_unbounded_sum(argument, node["distinct"])
            mean = "numeric_divide($1, CAST($2 AS VARCHAR))" if is_numeric else "$1 / $2"
            return state.bind_template(
                "$1" if name == "sum" else mean, total, count, source_type=argument.value.source_type
            )
        if not (match := EXACT_TYPE_PATTERN.fullmatch(argument.value.type)):
            raise build_refusal(
                f"this form of {name}() for the type {argument.value.type}", "Cast it to a DECIMAL."
            )
        sum_type, count = f"DECIMAL(38,{match[1] or 0})", self._add_count([argument], node["distinct"])
        call = Call("sum", (argument.value,), node["distinct"])
        total = self._add_call(call, sum_type, f"CAST(sum({{}}) AS {sum_type})", argument)
        result = "$1" if is_decimal else "CAST($1 AS HUGEINT)"
        if name == "avg":
            # DuckDB's own result is this one only if its optimizer rewrites the call.
            result, state.rewriter.has_order_dependence = "CAST($1 AS DOUBLE) / $2", True
        return state.bind_template(f"CASE WHEN $2 > 0 THEN {result} END", total, count)

    def _lower_unbounded_sum(self, argument: Bound, is_distinct: bool) -> tuple[Bound, Bound]:
        """Return the sum and the count of doubles or numerics. Only finite values can be subtracted."""
        state, sql_type = self._state, argument.value.type
        state.rewriter.has_order_dependence = True
        positive, negative = (
            self._add_count(
                [state.bind_template(f"CASE WHEN $1 IN ('NaN', '{text}') THEN true END", argument)], False
            )
            for text in ("Infinity", "-Infinity")
        )
        finite = state.bind_template(
            "CASE WHEN $1 NOT IN ('NaN', 'Infinity', '-Infinity') THEN $1 END", argument
        )
        digits = self._add_exact_sum(finite, is_distinct)
        if sql_type == "VARCHAR":
            scale = state.bind_template("CAST(length(split_part($1, '.', 2)) AS INTEGER)", finite)
            digits = state.bind_template(
                "numeric_round($1, $2)", digits, self._add_first_value(scale, [scale], "max")
            )
        count = self._add_count([argument], is_distinct)
        cases = "WHEN $2 > 0 AND $3 > 0 THEN 'NaN' WHEN $2 > 0 THEN 'Infinity' WHEN $3 > 0 THEN '-Infinity'"
        template = f"CAST(CASE {cases} WHEN $4 > 0 THEN $1 END AS {sql_type})"
        return state.bind_template(template, digits, positive, negative, count), count

    def _add_exact_sum(self, argument: Bound, is_distinct: bool = False) -> Bound:
        call, name = (
            Call("exact_sum", (argument.value,), is_distinct),
            EXACT_SUM_FUNCTIONS[argument.value.type],
        )
        return self._add_call(call, "VARCHAR", f"{name}(list({{}}))", argument)

    def _add_count(self, arguments: Sequence[Bound], is_distinct: bool = False) -> Bound:
        call = Call("count", tuple(argument.value for argument in arguments), is_distinct)
        return self._add_call(call, "BIGINT", "count({})" if arguments else "count(*)", *arguments)

    def _restore_sign(self, bound: Bound, key: Bound) -> Bound:
        """A stored zero or NaN keeps the sign of the group's first row, which may have been deleted since."""
        self._state.rewriter.has_order_dependence = True
        count = self._add_count([self._state.bind_template("nullif(signbit($1), false)", bound)], False)
        return self._state.bind_template("CASE WHEN $2 > 0 THEN -abs($1) ELSE abs($1) END", key, count)

    def _add_first_spelling(self, bound: Bound, keys: Sequence[Bound], name: str) -> Bound:
        """Like `_add_first_value`, but the text of `bound` decides between rows that have equal `keys`."""
        self._state.rewriter.has_order_dependence = True
        text = self._state.bind_template("CAST($1 AS VARCHAR)", bound)
        return self._add_first_value(bound, [*keys, text], name)

    def _add_first_value(self, bound: Bound, keys: Sequence[Bound], name: str) -> Bound:
        """Return `bound` in the row whose `keys` are the `min` or the `max`. All are NULL if any is."""
        order = tuple((key.value, f"{'ASC' if name == 'min' else 'DESC'} NULLS LAST") for key in keys)
        call = Call("value", (bound.value,), order=order)
        template = f"arg_{name}($1, ({format_parameters(len(keys), 2)}))"
        value, syntax = self._add_call(call, bound.value.type, template, bound, *keys)
        return Bound(replace(value, source_type=bound.value.source_type), syntax)

    def _add_call(self, call: Call, sql_type: str, template: str, *operands: Bound) -> Bound:
        variable = self._calls.setdefault(call, Variable(call.function, sql_type))
        sql = template.format("DISTINCT $1" if call.is_distinct else "$1")
        return Bound(
            Scalar.from_variable(variable), self._state.build_syntax(sql, *(item.syntax for item in operands))
        )
