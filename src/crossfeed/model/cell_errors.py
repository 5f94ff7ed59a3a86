"""Values that do not fit their column's type, as data.

A column `x` in which that can happen has a hidden *error column*. That is NULL where the cell is fine.
Otherwise it has a `CellError`, and `x` is NULL. A change leaves both unchanged, or sets both. The value
itself leaves capture only if it is in the primary key: such a row is identified by its *raw key*, a text of
all key columns as the source stores them, in `schema.RAW_KEY_COLUMN`. That column is NULL in every other row.

A connector fills the error columns of the schema that it is given. It raises `DataError` for a value that
does not fit a column which has none.
"""

from enum import IntEnum

ERROR_COLUMN_TYPE = "UTINYINT"
_ERROR_COLUMN_PREFIX = "__crossfeed_error_"


class CellError(IntEnum):
    """Why a cell has no value. The numbers are stored."""

    WRONG_TYPE = 1
    INVALID_TEXT = 2
    OBJECT = 3
    ARRAY = 4
    OUT_OF_RANGE = 5
    INEXACT = 6
    NOT_A_NUMBER = 7
    INFINITE = 8
    INVALID_UTF8 = 9
    NO_TIME_ZONE = 10
    AMBIGUOUS_TIME = 11

    def describe_cause(self, sql_type: str) -> str:
        """Return the message for a cell in a column of `sql_type`."""
        return _CAUSES[self].format(sql_type)


_CAUSES = {
    CellError.WRONG_TYPE: "the value has a type that does not convert to {}",
    CellError.INVALID_TEXT: "the value is text that does not convert to {} without loss",
    CellError.OBJECT: "the value is an object that does not convert to {}",
    CellError.ARRAY: "the value is an array that does not convert to {}",
    CellError.OUT_OF_RANGE: "the value is outside the range of {}",
    CellError.INEXACT: "the value has more digits than {} holds",
    CellError.NOT_A_NUMBER: "the value is NaN, which {} cannot hold",
    CellError.INFINITE: "the value is infinite, which {} cannot hold",
    CellError.INVALID_UTF8: "the value is not valid UTF-8, which {} requires",
    CellError.NO_TIME_ZONE: "the partition value has no time zone, and partition_time_zone is not set",
    CellError.AMBIGUOUS_TIME: "the partition value is a time that partition_time_zone skips or repeats",
}


def get_error_column_name(value_name: str) -> str:
    return _ERROR_COLUMN_PREFIX + value_name


def get_value_column_name(name: str) -> str:
    """Return the column whose errors `name` holds, or `name` itself if it is no error column."""
    return name.removeprefix(_ERROR_COLUMN_PREFIX)


def is_error_column(name: str) -> bool:
    return name.startswith(_ERROR_COLUMN_PREFIX)
