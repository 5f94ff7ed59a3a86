import pyarrow as pa
import pytest

from crossfeed.model.cell_errors import CellError
from crossfeed.sources.error_cells import convert_cells
from crossfeed.sources.valkey.conversion import convert_values
from crossfeed.sources.warehouse import format_as_text


def test_map_with_a_duplicate_key_is_an_error_cell():
    maps = pa.array([[("a", 1)], [("a", 1), ("a", 2)]], pa.map_(pa.string(), pa.int32()))
    cells = convert_cells(
        maps, lambda part: format_as_text(part, "MAP(VARCHAR, INTEGER)").combine_chunks(), pa.large_string()
    )
    assert cells.values.to_pylist() == ["{a=1}", None]
    assert cells.errors.to_pylist() == [None, CellError.OUT_OF_RANGE]


@pytest.mark.parametrize("sql_type", ["FLOAT", "DOUBLE"])
def test_equal_float_keys_of_valkey_have_one_valid_text(sql_type):
    keys = pa.array([b"0.0", b"-0.0", b"nan", b"-nan", b"-1.0"], pa.large_binary())
    errors = convert_values(keys, sql_type, is_key=True).errors
    assert errors.is_valid().to_pylist() == [False, True, False, True, False]
