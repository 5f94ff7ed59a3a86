"""Applies the checks of `result_sizes` to the calls in a query of DuckDB's dialect."""

from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.nesting import has_receiver
from crossfeed.serving.sql.templates.result_sizes import build_checked_pattern


def find_size_guard(node: syntax.Node) -> str | None:
    """Return the pattern that replaces `node`, if that is a scalar call which needs a check."""
    if not (name := syntax.get_function_name(node)):
        return None
    arguments = _list_arguments(node)
    has_names = any(item["name"] for item in node.get("arguments", ()))
    if has_names or any(argument["type"] == "OPERATOR_UNPACK" for argument in arguments):
        return None
    return build_checked_pattern(name, [argument.get("literal", {}).get("text") for argument in arguments])


def guard_size(call: syntax.Node) -> None:
    """A lambda evaluates each argument once. Literals stay in place, since the call gives them their type."""
    if not (pattern := find_size_guard(call)):
        return
    arguments = {f"crossfeed_argument_{index}": item for index, item in enumerate(_list_arguments(call))}
    computed = {name: item for name, item in arguments.items() if item["class"] != "CONSTANT"}
    body = pattern.format(
        *(name if name in computed else syntax.format_expression(item) for name, item in arguments.items())
    )
    sql = f"invoke(lambda {', '.join(computed)}: {body}{', NULL' * len(computed)})" if computed else body
    guard = syntax.parse_query(f"SELECT {sql}")["select_list"][0]
    for index, argument in enumerate(computed.values(), 1):
        guard["arguments"][index]["expression"] = syntax.wrap_arrow(argument)
    syntax.replace_expression(call, guard)


def _list_arguments(call: syntax.Node) -> list[syntax.Node]:
    receiver = [syntax.build_column(*call["qualified_name"]["path"][:-1])] if has_receiver(call) else []
    return receiver + [item["expression"] for item in call.get("arguments", ())]
