"""Templates for the window functions that are not aggregates."""

from crossfeed.serving.sql.templates.aggregates import get_clauses
from crossfeed.serving.sql.templates.table import TemplateTable
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.comparison import unify_representations
from crossfeed.serving.sql.values.expression import Expression, raise_unsupported

TEMPLATES = TemplateTable()


@TEMPLATES.register("row_number()", "rank()", "dense_rank()", "percent_rank()", "cume_dist()")
def _translate_ranking(call: Call) -> str:
    return get_clauses(call).build_call(call.function.name)


@TEMPLATES.register("ntile(int4)")
def _translate_ntile(call: Call, count: Expression) -> str:
    _check_positive_constant(call, count)
    return f"CAST({get_clauses(call).build_call('ntile', count.sql)} AS INTEGER)"


@TEMPLATES.register(
    *(f"{name}(anyelement)" for name in ("first_value", "last_value", "lag", "lead")),
    *(f"{name}(anyelement,int4)" for name in ("nth_value", "lag", "lead")),
    *(f"{name}(anycompatible,int4,anycompatible)" for name in ("lag", "lead")),
)
def _translate_row_access(call: Call, *arguments: Expression) -> Expression:
    name, clauses = call.function.name, get_clauses(call)
    if name == "nth_value":
        _check_positive_constant(call, arguments[1])
    value, *defaults = values = unify_representations(arguments[::2])
    offsets = [offset.sql for offset in arguments[1:2]]
    sql = clauses.build_call(
        name, value.sql, *offsets, *(default.sql for default in defaults), is_ordered=True
    )
    if not any(item.scale_sql for item in values):
        return value.replace_sql(sql)
    scales = [item.display_scale_sql for item in values]
    return value.replace_sql(sql, clauses.build_call(name, scales[0], *offsets, *scales[1:], is_ordered=True))


def _check_positive_constant(call: Call, count: Expression) -> None:
    if int(count.constant or 0) <= 0:
        raise_unsupported(f"{call.function.name} with a count that is not a positive constant")
