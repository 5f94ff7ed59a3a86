"""Converts PostgreSQL's expression nodes, which its primnodes.h defines."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.ascii_collation import check_ascii_function, convert_ascii_call
from crossfeed.serving.sql.analysis.datums import decode_datum, find_string_literal
from crossfeed.serving.sql.analysis.node_text import RawNode, decode_name
from crossfeed.serving.sql.analysis.tree import Operation, OperationKind, Scalar
from crossfeed.serving.sql.values.catalog import Catalog, Volatility
from crossfeed.serving.sql.values.expression import raise_unsupported
from crossfeed.serving.wire.pg_types import ARRAY_TYPES, BOOL, INT4, JSONB, TEXT, PgType

_JSONB_EXTRACT_PATH_OID = 3217
# These collations all sort by bytes, but the second group knows only ASCII letters.
_UNICODE_COLLATION_OIDS = ("100", "811")
ASCII_COLLATION_OIDS = ("950", "951", "962")
_CLOCK_FUNCTIONS = ("now()", "transaction_timestamp()")
# The overloads with two arguments, which these call with `current_date`.
_AGE_OIDS = {"age(timestamp)": 2058, "age(timestamptz)": 1199}
_CLOCK_TYPES = ("date", *["timetz"] * 2, *["timestamptz"] * 2, *["time"] * 2, *["timestamp"] * 2)
_SESSION_VALUES = (
    "current_role",
    "current_user",
    "user",
    "session_user",
    "current_catalog",
    "current_schema",
)
_BOOLEAN_TESTS = ("IS TRUE", "IS NOT TRUE", "IS FALSE", "IS NOT FALSE", "IS NULL", "IS NOT NULL")
_CONSTRUCT_NAMES = {
    "COERCETODOMAIN": "a cast to a domain",
    "JSONCONSTRUCTOREXPR": "an SQL/JSON constructor",
    "JSONEXPR": "an SQL/JSON query function",
    "JSONISPREDICATE": "IS JSON",
    "XMLEXPR": "an XML expression",
}


class ScalarConverter(ABC):
    """Converts the nodes that do not depend on the enclosing queries. A subclass adds the others."""

    def __init__(self, query_text: str, catalog: Catalog) -> None:
        self._query_text = query_text.encode()
        self._catalog = catalog
        self._volatile_call_count = 0
        self._case_variables: list[tree.Variable] = []
        self._converters: dict[str, Callable[[RawNode], Scalar]] = {
            "ARRAYCOERCEEXPR": self._convert_array_cast,
            "ARRAYEXPR": self._convert_array,
            "BOOLEANTEST": self._convert_boolean_test,
            "BOOLEXPR": self._convert_boolean,
            "CASEEXPR": self._convert_case,
            "CASETESTEXPR": lambda node: self._case_variables[-1],
            "COALESCEEXPR": self._convert_coalesce,
            "COERCEVIAIO": self._convert_cast,
            "COLLATEEXPR": self._convert_collation,
            "CONST": self._convert_constant,
            "DISTINCTEXPR": self._convert_operator_test,
            "FIELDSELECT": self._convert_field_selection,
            "FUNCEXPR": self._convert_function,
            "MINMAXEXPR": self._convert_extremum,
            "NULLIFEXPR": self._convert_nullif,
            "NULLTEST": self._convert_null_test,
            "OPEXPR": self._convert_operator,
            "RELABELTYPE": self._convert_cast,
            "ROWCOMPAREEXPR": self._convert_row_comparison,
            "ROWEXPR": self._convert_row,
            "SCALARARRAYOPEXPR": self._convert_operator_test,
            "SQLVALUEFUNCTION": self._convert_value_function,
            "SUBSCRIPTINGREF": self._convert_subscript,
            **self._get_scoped_converters(),
        }

    @abstractmethod
    def _get_scoped_converters(self) -> Mapping[str, Callable[[RawNode], Scalar]]: ...

    def _convert_scalar(self, node: RawNode) -> Scalar:
        if not (convert := self._converters.get(node["node"])):
            raise_unsupported(_CONSTRUCT_NAMES.get(node["node"], f"the expression {node['node']}"))
        return convert(node)

    def _convert_optional(self, node: RawNode) -> Scalar | None:
        return self._convert_scalar(node) if node else None

    def _convert_scalars(self, nodes: Iterable[RawNode]) -> tuple[Scalar, ...]:
        return tuple(map(self._convert_scalar, nodes))

    def _get_type(self, oid: str) -> PgType:
        return self._catalog.get_type(int(oid))

    def _build_implicit_cast(self, value: Scalar, target: PgType) -> Scalar:
        if value.type is target:
            return value
        if value.type.element and target.element:
            variable = tree.Variable(value.type.element)
            return tree.Binding(
                target, (value,), variable, self._build_implicit_cast(variable, target.element), True
            )
        if function := self._catalog.find_cast_function(value.type, target):
            return tree.FunctionCall(target, (value,), function)
        return Operation(target, (value,), OperationKind.RELABEL)

    def _convert_constant(self, node: RawNode) -> Scalar:
        declared_type = self._get_type(node["consttype"])
        pg_type = TEXT if declared_type.name == "unknown" else declared_type
        if node["constisnull"] == "true":
            return tree.Constant(pg_type, None)
        if (text := decode_datum(node["constvalue"], declared_type.name)) is not None:
            return tree.Constant(pg_type, text, int(node["location"]))
        literal = find_string_literal(self._query_text, int(node["location"]))
        sql = literal or raise_unsupported(f"this {pg_type.sql_name} constant")
        return tree.ServerValue(pg_type, sql, offset=int(node["location"]))

    def _convert_value_function(self, node: RawNode) -> Scalar:
        index, pg_type = int(node["op"]), self._get_type(node["type"])
        if index >= len(_CLOCK_TYPES):
            return tree.ServerValue(pg_type, _SESSION_VALUES[index - len(_CLOCK_TYPES)], is_stable=True)
        precision = "" if node["typmod"] == "-1" else f"({int(node['typmod'])})"
        return tree.ClockValue(pg_type, _CLOCK_TYPES[index] + precision)

    def _convert_function(self, node: RawNode) -> Scalar:
        function = self._catalog.get_function(int(node["funcid"]))
        pg_type = self._get_type(node["funcresulttype"])
        self._volatile_call_count += function.volatility is Volatility.VOLATILE
        if function.signature in _CLOCK_FUNCTIONS:
            return tree.ClockValue(pg_type, "timestamptz")
        if oid := _AGE_OIDS.get(function.signature):
            [value] = self._convert_scalars(node["args"])
            midnight = tree.ClockValue(value.type, "date")
            return tree.FunctionCall(pg_type, (midnight, value), self._catalog.get_function(oid))
        # It is the planner that would reorder named arguments and add the defaults.
        arguments: dict[int, Scalar] = {
            index: tree.ServerValue(default_type, sql) for index, default_type, sql in function.defaults
        }
        for index, argument in enumerate(node["args"]):
            if argument["node"] == "NAMEDARGEXPR":
                index, argument = int(argument["argnumber"]), argument["arg"]
            arguments[index] = self._convert_scalar(argument)
        ordered = tuple(arguments[index] for index in range(len(arguments)))
        call = tree.FunctionCall(pg_type, ordered, function, is_variadic=node["funcvariadic"] == "true")
        return self._apply_collation(node, call)

    def _apply_collation(self, node: RawNode, call: tree.FunctionCall) -> tree.FunctionCall:
        return (
            convert_ascii_call(call, self._catalog) if node["inputcollid"] in ASCII_COLLATION_OIDS else call
        )

    def _convert_operator(self, node: RawNode) -> tree.FunctionCall:
        operator = self._catalog.get_operator(int(node["opno"]))
        pg_type, arguments = self._get_type(node["opresulttype"]), self._convert_scalars(node["args"])
        return self._apply_collation(
            node, tree.FunctionCall(pg_type, arguments, operator.function, operator.name)
        )

    def _convert_operator_test(self, node: RawNode) -> Scalar:
        operator, arguments = (
            self._catalog.get_operator(int(node["opno"])),
            self._convert_scalars(node["args"]),
        )
        if node["inputcollid"] in ASCII_COLLATION_OIDS:
            check_ascii_function(operator.function.name)
        if node["node"] == "DISTINCTEXPR":
            return tree.OperatorTest(BOOL, arguments, operator, "DISTINCT")
        return tree.OperatorTest(BOOL, arguments, operator, "ANY" if node["useOr"] == "true" else "ALL")

    def _convert_nullif(self, node: RawNode) -> Scalar:
        call = self._convert_operator(node)
        value, other = call.arguments
        variable = tree.Variable(value.type)
        is_equal = tree.FunctionCall(BOOL, (variable, other), call.function, call.operator)
        body = Operation(
            value.type, (is_equal, tree.Constant(value.type, None), variable), OperationKind.CASE
        )
        return tree.Binding(call.type, (value,), variable, body)

    def _convert_row_comparison(self, node: RawNode) -> Scalar:
        """The first pair of fields that is not known to be equal decides."""
        pairs = zip(self._convert_scalars(node["largs"]), self._convert_scalars(node["rargs"]), strict=True)
        arguments: list[Scalar] = []
        for oid, pair in zip(map(int, node["opnos"][1:]), pairs, strict=True):
            operator, equality = self._catalog.get_operator(oid), self._catalog.get_equality_operator(oid)
            is_equal = tree.FunctionCall(BOOL, pair, equality.function, equality.name)
            arguments.append(tree.Predicate(BOOL, (is_equal,), "IS NOT TRUE"))
            arguments.append(tree.FunctionCall(BOOL, pair, operator.function, operator.name))
        return Operation(BOOL, (*arguments[:-2], arguments[-1]), OperationKind.CASE)

    def _convert_boolean(self, node: RawNode) -> Scalar:
        return Operation(BOOL, self._convert_scalars(node["args"]), OperationKind[node["boolop"].upper()])

    def _convert_boolean_test(self, node: RawNode) -> Scalar:
        return tree.Predicate(
            BOOL, (self._convert_scalar(node["arg"]),), _BOOLEAN_TESTS[int(node["booltesttype"])]
        )

    def _convert_null_test(self, node: RawNode) -> Scalar:
        keywords = "IS NULL" if node["nulltesttype"] == "0" else "IS NOT NULL"
        return tree.Predicate(BOOL, (self._convert_scalar(node["arg"]),), keywords)

    def _convert_case(self, node: RawNode) -> Scalar:
        pg_type = self._get_type(node["casetype"])
        parts = [*(branch[key] for branch in node["args"] for key in ("expr", "result")), node["defresult"]]
        if not node["arg"]:
            return Operation(pg_type, self._convert_scalars(parts), OperationKind.CASE)
        value = self._convert_scalar(node["arg"])
        self._case_variables.append(tree.Variable(value.type))
        body = Operation(pg_type, self._convert_scalars(parts), OperationKind.CASE)
        return tree.Binding(pg_type, (value,), self._case_variables.pop(), body)

    def _convert_coalesce(self, node: RawNode) -> Scalar:
        pg_type = self._get_type(node["coalescetype"])
        return Operation(pg_type, self._convert_scalars(node["args"]), OperationKind.COALESCE)

    def _convert_extremum(self, node: RawNode) -> Scalar:
        kind = OperationKind.GREATEST if node["op"] == "0" else OperationKind.LEAST
        return Operation(self._get_type(node["minmaxtype"]), self._convert_scalars(node["args"]), kind)

    def _convert_cast(self, node: RawNode) -> Scalar:
        kind = OperationKind.RELABEL if node["node"] == "RELABELTYPE" else OperationKind.TEXT_CAST
        return Operation(self._get_type(node["resulttype"]), (self._convert_scalar(node["arg"]),), kind)

    def _convert_collation(self, node: RawNode) -> Scalar:
        if node["collOid"] not in _UNICODE_COLLATION_OIDS + ASCII_COLLATION_OIDS:
            raise_unsupported("a collation that does not sort by code point")
        return self._convert_scalar(node["arg"])

    def _convert_array(self, node: RawNode) -> Scalar:
        if node["multidims"] == "true":
            raise_unsupported("an array with several dimensions")
        pg_type = self._get_type(node["array_typeid"])
        return Operation(pg_type, self._convert_scalars(node["elements"]), OperationKind.ARRAY)

    def _convert_array_cast(self, node: RawNode) -> Scalar:
        array = self._convert_scalar(node["arg"])
        element_type = array.type.element or raise_unsupported(f"a cast from {array.type.sql_name}")
        self._case_variables.append(tree.Variable(element_type))
        body = self._convert_scalar(node["elemexpr"])
        return tree.Binding(
            self._get_type(node["resulttype"]), (array,), self._case_variables.pop(), body, True
        )

    def _convert_subscript(self, node: RawNode) -> Scalar:
        container, pg_type = self._convert_scalar(node["refexpr"]), self._get_type(node["refrestype"])
        upper, lower = node["refupperindexpr"], node["reflowerindexpr"]
        if container.type is JSONB:
            keys = tuple(
                Operation(TEXT, (key,), OperationKind.TEXT_CAST) for key in self._convert_scalars(upper)
            )
            path = Operation(ARRAY_TYPES[TEXT], keys, OperationKind.ARRAY)
            function = self._catalog.get_function(_JSONB_EXTRACT_PATH_OID)
            return tree.FunctionCall(JSONB, (container, path), function, is_variadic=True)
        if not container.type.element or len(upper) != 1:
            raise_unsupported(f"this subscript of type {container.type.sql_name}")
        if not lower:
            return Operation(pg_type, (container, self._convert_scalar(upper[0])), OperationKind.ELEMENT)
        start = self._convert_optional(lower[0]) or tree.Constant(INT4, "1")
        end = self._convert_optional(upper[0]) or tree.Constant(INT4, str(2**31 - 1))
        return Operation(pg_type, (container, start, end), OperationKind.SLICE)

    def _convert_row(self, node: RawNode) -> Scalar:
        if len(node["colnames"]) != len(node["args"]):
            raise_unsupported("a cast to a row type")
        names = tuple(map(decode_name, node["colnames"]))
        return tree.Row(self._get_type(node["row_typeid"]), self._convert_scalars(node["args"]), names)

    def _convert_field_selection(self, node: RawNode) -> Scalar:
        pg_type = self._get_type(node["resulttype"])
        return tree.FieldSelection(pg_type, (self._convert_scalar(node["arg"]),), int(node["fieldnum"]) - 1)
