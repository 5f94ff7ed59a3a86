import numpy as np
import pyarrow as pa
import pytest

from crossfeed.columnar.arrays import build_array, compare_arrays, get_array
from crossfeed.columnar.packed_rows import ALL_OWNERS, TableFormat, group_runs, split_runs

FIXED_TYPES = [
    *(pa.int8(), pa.uint8(), pa.int16(), pa.uint32(), pa.int64(), pa.uint64(), pa.float32(), pa.float64()),
    *(pa.date32(), pa.timestamp("us", tz="UTC"), pa.decimal128(38, 2), pa.decimal256(76, 0)),
]


def generate_table(random, row_count):
    """Return a slice of columns with every width of integer, and with no, some or only NULLs."""
    length, columns = row_count + 5, []
    for null_share in (0, 0.3, 1):
        validity = random.random(length) >= null_share
        for arrow_type in FIXED_TYPES:
            words = random.integers(-(2**63), 2**63, 4 * length) >> random.integers(0, 64)
            words = words if random.random() < 0.8 else np.full(4 * length, random.integers(-1, 1))
            values = words.view(np.uint8)[: length * arrow_type.bit_width // 8].reshape(length, -1)
            columns.append(build_array(arrow_type, [values], validity))
        columns.append(pa.array(random.random(length) < 0.5, mask=~validity))
        texts = ["é" * int(size) + str(size or "") for size in random.choice([0, 1, 3, 4, 70], length)]
        columns += [pa.array(texts, item, mask=~validity) for item in (pa.large_string(), pa.binary())]
    table = pa.table(
        [pa.array(np.arange(-3, length - 3)), *columns], [f"c{i}" for i in range(len(columns) + 1)]
    )
    return table.slice(3, row_count)


def unpack_tables(parts, formats):
    return {key: formats[key].unpack_rows(runs, offsets) for key, runs, offsets in group_runs(parts)}


@pytest.mark.parametrize("row_count", [1, 2, 7, 8, 9, 100, 20_000])
def test_each_receiver_gets_its_rows_unchanged(row_count):
    random = np.random.default_rng(row_count)
    table, owners = generate_table(random, row_count), random.integers(0, 7, row_count)
    own, shared = TableFormat(table.schema, b"own"), TableFormat(table.schema, b"shared")
    chunked = pa.concat_tables([table.slice(0, row_count // 2), table.slice(row_count // 2)])
    parts = [own.pack_rows(chunked, owners), shared.pack_rows(table, ALL_OWNERS)]
    for runs, accepted in zip(split_runs(parts, [0, 1, 5]), ([0], [1, 2, 3, 4], [5, 6]), strict=True):
        expected = {own.key: table.filter(np.isin(owners, accepted)), shared.key: table}
        received = unpack_tables([runs], {own.key: own, shared.key: shared})
        assert received.keys() == {key for key, rows in expected.items() if rows}
        for key, rows in received.items():
            rows = rows.sort_by("c0")
            assert (rows.schema, rows.num_rows) == (table.schema, expected[key].num_rows)
            for name in table.column_names:
                actual, original = get_array(rows, name), get_array(expected[key], name)
                if actual.type in (pa.binary(), pa.decimal256(76, 0)):
                    assert actual.equals(original)
                else:
                    assert compare_arrays(actual, original).all(), actual.type


def test_small_values_take_few_bytes():
    table = pa.table([np.arange(1000), pa.nulls(1000, pa.large_string())], ["id", "error"])
    assert len(TableFormat(table.schema, b"").pack_rows(table, 0)) < 2100


def test_truncated_runs_are_refused():
    table = pa.table({"id": [1, 2]})
    with pytest.raises(ValueError, match="do not add up"):
        list(group_runs([TableFormat(table.schema, b"").pack_rows(table, 0)[:-1]]))


def test_nested_column_is_refused():
    with pytest.raises(TypeError):
        TableFormat(pa.schema({"items": pa.list_(pa.int64())}), b"")
