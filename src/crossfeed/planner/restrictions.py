"""Refuses, by name, the SQL constructs that Crossfeed cannot maintain incrementally."""

from dataclasses import dataclass, field
from functools import cache

from crossfeed.model.clock import CLOCK_FUNCTIONS
from crossfeed.model.errors import ConfigError
from crossfeed.planner.sandbox import get_empty_sandbox
from crossfeed.planner.syntax import Node, build_refusal, has_receiver, iterate_children, iterate_nodes

MAX_EXPANDED_NODE_COUNT = 50_000
MAX_GROUPING_SET_COUNT = 32
SUPPORTED_AGGREGATES = {
    name: name for name in ("count", "sum", "avg", "min", "max", "arg_min", "arg_max", "any_value")
}
SUPPORTED_AGGREGATES |= {"count_star": "count", "mean": "avg", "bool_and": "min", "bool_or": "max"}
SUPPORTED_AGGREGATES |= {"min_by": "arg_min", "max_by": "arg_max", "count_if": "sum"}
SUPPORTED_AGGREGATES |= {"argmin": "arg_min", "argmax": "arg_max", "countif": "sum", "array_agg": "list"}
SUPPORTED_AGGREGATES |= {"group_concat": "string_agg", "listagg": "string_agg", "arbitrary": "first"}
SUPPORTED_AGGREGATES |= {"stddev": "stddev_samp", "variance": "var_samp", "quantile": "quantile_disc"}
SUPPORTED_AGGREGATES |= {
    name: name
    for names in (
        ("list", "string_agg", "first", "last", "quantile_cont", "quantile_disc", "median", "mad", "mode"),
        ("var_samp", "var_pop", "stddev_samp", "stddev_pop", "covar_samp", "covar_pop", "corr", "sem"),
        ("skewness", "kurtosis", "kurtosis_pop", "product", "bit_and", "bit_or", "bit_xor", "histogram"),
        (
            f"regr_{name}"
            for name in ("slope", "intercept", "r2", "count", "avgx", "avgy", "sxx", "sxy", "syy")
        ),
    )
    for name in names
}
UNNEST_FUNCTIONS = ("unnest", "unlist")
SERIES_FUNCTIONS = ("generate_series", "range")

_WINDOW_FUNCTIONS = {
    *("row_number", "rank", "dense_rank", "rank_dense", "percent_rank", "cume_dist", "ntile"),
    *("lag", "lead", "first_value", "last_value", "nth_value"),
    *SUPPORTED_AGGREGATES,
}
_QUERY_HINT = "Apply it in the queries that read the view."
_CONSTRUCTS_BY_TYPE = {
    "ORDER_MODIFIER": "ORDER BY, other than for the LIMIT or the DISTINCT ON of a plain SELECT,",
    "LIMIT_MODIFIER": "LIMIT or OFFSET without ORDER BY",
    "RECURSIVE_CTE_NODE": "a recursive common table expression (WITH RECURSIVE)",
    "TABLE_FUNCTION": "a table function (such as read_csv)",
    "PIVOT": "PIVOT or UNPIVOT",
    "SHOW_REF": "SHOW, DESCRIBE or SUMMARIZE",
}
_CONSTRUCTS_BY_CLASS = {
    "PARAMETER": "a query parameter",
    "POSITIONAL_REFERENCE": "a positional column reference (#n)",
}
_CONSTRUCTS_BY_CLAUSE = {
    "sample": "sampling (USING SAMPLE or TABLESAMPLE)",
    "at_clause": "time travel (AT)",
}
_TABLE_TYPES = {"BASE_TABLE", "JOIN", "SUBQUERY", "SELECT_NODE", "ORDER_MODIFIER", "DISTINCT_MODIFIER"}
_TABLE_TYPES |= {"EXPRESSION_LIST", "EMPTY"}

# DuckDB's catalog marks these as stable within a query, the same as `year` and `+`, or as constant.
_CONTEXT_PREFIXES = ("current_", "get_current_", "__internal_", "json_serialize_")
_CONTEXT_FUNCTIONS = {
    "alias",
    "getenv",
    "getvariable",
    "in_search_path",
    "localtime",
    "localtimestamp",
    "now",
    "session_user",
    "today",
    "transaction_timestamp",
    "txid_current",
    "user",
    "version",
}


def check_query(query: Node) -> None:
    """Raise `ConfigError` for the first unsupported construct in `query`."""
    nodes = list(iterate_nodes(query))
    for node in nodes:
        name = node.get("function_name", "").lower()
        if node.get("class") == "FUNCTION" and name not in (*SUPPORTED_AGGREGATES, *UNNEST_FUNCTIONS):
            _check_function(node)
        elif node.get("class") == "WINDOW" and name not in _WINDOW_FUNCTIONS:
            raise build_refusal(f"the window function {name}() (OVER)", _QUERY_HINT)
        elif node.get("class") in _CONSTRUCTS_BY_CLASS:
            raise build_refusal(_CONSTRUCTS_BY_CLASS[node["class"]], _QUERY_HINT)
    ranking_modifiers = [item for node in nodes if _selects_first_rows(node) for item in node["modifiers"]]
    ranking_modifiers += [n["order_bys"] for n in nodes if n.get("class") == "FUNCTION" and "order_bys" in n]
    for node in nodes:
        if any(node is modifier for modifier in ranking_modifiers):
            continue
        if construct := _find_unsupported_construct(node):
            raise build_refusal(construct, "Rewrite the view without it. Queries on the view may use it.")
        if node["type"] == "SELECT_NODE":
            _check_expanded_size(node)


def remove_final_order(query: Node) -> None:
    """A view has no order, so an `ORDER BY` at its end has no effect unless it selects rows."""
    modifiers = query["modifiers"]
    if not any(item["type"] == "LIMIT_MODIFIER" or item.get("distinct_on_targets") for item in modifiers):
        query["modifiers"] = [item for item in modifiers if item["type"] != "ORDER_MODIFIER"]


def is_aggregate_function(name: str) -> bool:
    """Return whether the lowercase `name` is that of any of DuckDB's aggregates."""
    return name in _load_function_catalog().aggregates


def check_unresolved_name(name: str) -> None:
    """Raise `ConfigError` if `name`, which is not a column, is a keyword such as `current_date`."""
    if _depends_on_context(name.lower()):
        raise _build_nondeterminism_error(name)


def _check_expanded_size(select: Node) -> None:
    """Refuse a `SELECT` that DuckDB's binder would take exponential time to expand.

    It copies an alias's expression to each use, and a macro's argument to each use of the parameter.
    """
    alias_sizes: dict[str, int] = {}

    def measure_size(node: Node) -> int:
        if node["type"] == "COLUMN_REF":
            return max(alias_sizes.get(name.lower(), 1) for name in node["column_names"])
        sizes = [measure_size(child) for child in iterate_children(node)]
        is_macro = node.get("function_name", "").lower() in _load_function_catalog().macro_definitions
        return 1 + sum(sizes) * (2 if is_macro else 1)

    for expression in filter(None, [select["from_table"], *select["select_list"], select["where_clause"]]):
        size = measure_size(expression)
        if size > MAX_EXPANDED_NODE_COUNT:
            raise ConfigError(
                f"a clause has more than {MAX_EXPANDED_NODE_COUNT:,} operators and operands after its "
                "aliases and macros are substituted"
            )
        if "class" in expression:
            alias_sizes[expression["alias"].lower()] = size


def _selects_first_rows(node: Node) -> bool:
    """Return whether `node` is a `SELECT` whose `ORDER BY` serves either `DISTINCT ON` or `LIMIT`."""
    modifiers = node["modifiers"] if node["type"] == "SELECT_NODE" else []
    types = [modifier["type"] for modifier in modifiers]
    if types == ["DISTINCT_MODIFIER", "ORDER_MODIFIER"]:
        return bool(modifiers[0]["distinct_on_targets"])
    return types == ["ORDER_MODIFIER", "LIMIT_MODIFIER"]


def _find_unsupported_construct(node: Node) -> str | None:
    node_type = node["type"]
    if node_type == "SET_OPERATION_NODE":
        return "a set operation (UNION BY NAME)" if node["setop_type"] == "UNION_BY_NAME" else None
    if node_type == "TABLE_FUNCTION":
        name = node["function"]["function_name"].lower()
        return None if name in (*UNNEST_FUNCTIONS, *SERIES_FUNCTIONS) else _CONSTRUCTS_BY_TYPE[node_type]
    if node.get("subquery_type") == "ANY" and node["comparison_type"] != "COMPARE_EQUAL":
        return "ANY or ALL with an operator other than that of IN or NOT IN"
    if node_type in _CONSTRUCTS_BY_TYPE and node.get("orders") != []:
        return _CONSTRUCTS_BY_TYPE[node_type]
    if len(node.get("group_sets", ())) > MAX_GROUPING_SET_COUNT:
        return f"GROUPING SETS, ROLLUP or CUBE with more than {MAX_GROUPING_SET_COUNT} sets"
    if node_type == "JOIN":
        return _find_unsupported_join(node)
    if node_type == "STAR" and (node["columns"] or node["expr"]):
        return "COLUMNS(...)"
    if "class" not in node and "expression" not in node and node_type not in _TABLE_TYPES:
        return str(node_type)
    return next((construct for key, construct in _CONSTRUCTS_BY_CLAUSE.items() if node.get(key)), None)


def _find_unsupported_join(join: Node) -> str | None:
    if join["ref_type"] not in ("REGULAR", "NATURAL", "CROSS", "ASOF"):
        return f"{join['ref_type']} JOIN"
    if join["join_type"] not in ("INNER", "LEFT", "RIGHT", "FULL"):
        return f"{join['join_type']} JOIN"
    if join["ref_type"] == "ASOF" and join["join_type"] in ("RIGHT", "FULL"):
        return f"ASOF {join['join_type']} JOIN"
    return None


def _check_function(call: Node, is_in_macro: bool = False) -> None:
    name = call["function_name"].lower()
    catalog = _load_function_catalog()
    if name in UNNEST_FUNCTIONS:
        raise build_refusal("UNNEST", _QUERY_HINT)
    if name in catalog.aggregates:
        raise build_refusal(f"the aggregate function {name.removesuffix('_star')}()", _QUERY_HINT)
    # With one argument, `age` subtracts it from the current date.
    is_age_from_today = name == "age" and len(call["arguments"]) + has_receiver(call) < 2
    if name in CLOCK_FUNCTIONS and not is_in_macro:
        return
    if name in catalog.volatile or _depends_on_context(name) or is_age_from_today:
        raise _build_nondeterminism_error(f"{name}()")
    if reason := _find_macro_refusal(name):
        raise ConfigError(f"{name}() is a macro, and {reason}")


def _depends_on_context(name: str) -> bool:
    return name in _CONTEXT_FUNCTIONS or name.startswith(_CONTEXT_PREFIXES)


def _build_nondeterminism_error(name: str) -> ConfigError:
    return build_refusal(f"the non-deterministic (volatile or time-dependent) function {name}", _QUERY_HINT)


@dataclass
class _FunctionCatalog:
    aggregates: set[str] = field(default_factory=set)
    volatile: set[str] = field(default_factory=set)
    macro_definitions: dict[str, list[str]] = field(default_factory=dict)


@cache
def _load_function_catalog() -> _FunctionCatalog:
    catalog = _FunctionCatalog()
    sandbox = get_empty_sandbox()
    sql = "SELECT function_name, function_type, stability, macro_definition FROM duckdb_functions()"
    for name, function_type, stability, definition in sandbox.fetch_rows(sql):
        if function_type == "aggregate":
            catalog.aggregates.add(name)
        elif function_type == "macro":
            catalog.macro_definitions.setdefault(name, []).append(definition)
        elif stability == "VOLATILE":
            catalog.volatile.add(name)
    return catalog


@cache
def _find_macro_refusal(name: str) -> str | None:
    """Return why the expansion of the built-in macro `name` is refused, or None if it is supported."""
    for definition in _load_function_catalog().macro_definitions.get(name, []):
        sandbox = get_empty_sandbox()
        expression = sandbox.parse_query(f"SELECT {definition}")["select_list"][0]
        try:
            for node in iterate_nodes(expression):
                if node.get("class") == "COLUMN_REF":
                    check_unresolved_name(node["column_names"][0])
                elif node.get("class") == "SUBQUERY":
                    raise build_refusal("a subquery in a macro")
                elif node.get("class") == "FUNCTION" and node["function_name"] not in (name, "error"):
                    _check_function(node, is_in_macro=True)
        except ConfigError as error:
            return error.message
    return None
