"""Large results are encoded as small ones are."""

import pyarrow as pa
import pytest

from crossfeed.serving.encoding.values import encode_data_rows, encode_values, frame_data_rows
from crossfeed.serving.wire import pg_types


@pytest.mark.parametrize("message_type", [b"D", b"d"])
def test_many_rows_have_the_messages_of_few(message_type):
    columns = [[b"", None, b"abc", b"x" * 70_000] * 50, [None] * 200, [b""] * 200]
    arrays = [pa.array([b"skipped", *column], pa.large_binary())[1:] for column in columns]
    assert encode_data_rows(arrays, message_type) == frame_data_rows(columns, message_type)


@pytest.mark.parametrize(
    ("pg_type", "text", "expected_value"),
    [
        (pg_types.NUMERIC, "-.5", b"-0.5"),
        (pg_types.NUMERIC, ".5", b"0.5"),
        (pg_types.DATE, "0044-03-15 (BC)", b"0044-03-15 BC"),
    ],
)
def test_rare_spelling_is_corrected_among_many_values(pg_type, text, expected_value):
    encoded = encode_values(pa.array(["1", None] * 100 + [text]), pg_type, False, None)
    assert encoded.to_pylist() == [b"1", None] * 100 + [expected_value]
