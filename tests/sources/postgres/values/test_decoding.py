from hypothesis import given, settings
from hypothesis import strategies as st

from crossfeed.sources.postgres.values.decoding import Fields, read_integers


@settings(deadline=None)
@given(st.lists(st.none() | st.binary(max_size=30), min_size=1, max_size=60))
def test_word_copies_keep_bytes_between_fields_out_of_the_result(values):
    fields = Fields.from_values(values)
    selected = Fields(fields.data, fields.starts[::2].copy(), fields.lengths[::2].copy())
    assert selected.gather_binary().to_pylist() == values[::2]


@settings(deadline=None)
@given(st.sampled_from([1, 2, 4, 8]), st.lists(st.none() | st.binary(min_size=8, max_size=8), min_size=1))
def test_integers_keep_their_sign_up_to_the_end_of_the_buffer(width, words):
    values = [word and word[:width] for word in words]
    fields = Fields.from_values(values)
    actual = read_integers(fields.data, fields.starts, width, fields.lengths >= 0)
    assert actual.tolist() == [int.from_bytes(value or b"", signed=True) for value in values]
