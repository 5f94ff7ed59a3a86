"""Converts DuckDB expressions to the values of a scan."""

import re

from crossfeed.model.plan import Expression
from crossfeed.serving.scan.requests import Call, Value


def parse_view_expression(expression: Expression) -> Value:
    if expression.sql == "a0":
        return expression.arguments[0]
    text = expression.sql.replace("{", "{{").replace("}", "}}")
    template = re.sub(r"""('[^']*'|"[^"]*")|\ba(\d+)\b""", lambda match: match[1] or f"{{{match[2]}}}", text)
    return Call(template, expression.arguments)
