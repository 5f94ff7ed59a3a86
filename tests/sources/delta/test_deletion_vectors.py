"""The deltalake library reads deletion vectors but does not write them, so these tests write them."""

import struct
import uuid
import zlib
from pathlib import Path

import pytest
from deltalake import WriterProperties
from pyroaring import BitMap64

from crossfeed.model.errors import DataError
from tests.sources.delta.lake import build_rates

Z85_ALPHABET = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"


def encode_z85(data):
    words = struct.iter_unpack(">I", data + bytes(-len(data) % 4))
    return "".join(Z85_ALPHABET[word // 85**power % 85] for (word,) in words for power in range(4, -1, -1))


def replace_vector(lake, file, indexes, storage_type):
    """Commit `indexes` as the deleted rows of the `add` action `file`, and return the new action."""
    data = struct.pack("<I", 1681511377) + BitMap64(indexes).serialize()
    vector = {"storageType": storage_type, "sizeInBytes": len(data), "cardinality": len(indexes)}
    if storage_type == "i":
        vector["pathOrInlineDv"] = encode_z85(data)
    else:
        file_id = uuid.UUID(int=len(indexes))
        path = Path(lake.url, "rates", "ab", f"deletion_vector_{file_id}.bin")
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"\x01" + 2 * (len(data).to_bytes(4) + data + zlib.crc32(data).to_bytes(4)))
        vector |= {"pathOrInlineDv": "ab" + encode_z85(file_id.bytes), "offset": len(data) + 9}
    new_file = file | {"deletionVector": vector}
    lake.commit_actions([{"remove": file | {"deletionTimestamp": 1}}, {"add": new_file}])
    return new_file


@pytest.fixture
def file(lake):
    lake.create(
        build_rates(range(100)),
        properties={"delta.enableDeletionVectors": "true"},
        writer_properties=WriterProperties(max_row_group_size=45),
    )
    return lake.read_actions(0, "add")[0]


@pytest.mark.parametrize("storage_type", ["u", "i"])
def test_deleted_rows_are_absent_from_backfill_and_feed(lake, file, storage_type):
    file = replace_vector(lake, file, [0, 19, 20, 45, 99], storage_type)
    with lake.follow() as replica:
        lake.assert_replicated(replica)
        assert len(replica.rows["rates"]) == 95
        replace_vector(lake, file, [0, 19, 44, 45, 70, 99], storage_type)
        lake.assert_replicated(replica)
        assert len(replica.rows["rates"]) == 94
        lake.write(build_rates([19], 2.0))
        lake.assert_replicated(replica)


def test_corrupt_vector_is_refused(lake, file):
    with lake.follow() as replica:
        replace_vector(lake, file, [5], "u")
        (path,) = Path(lake.url).rglob("*.bin")
        path.write_bytes(path.read_bytes()[:-6] + bytes(6))
        with pytest.raises(DataError, match="corrupt deletion vector"):
            replica.catch_up()


def commit_inline_vector(lake, file, text, size, cardinality):
    vector = {"storageType": "i", "pathOrInlineDv": text, "sizeInBytes": size, "cardinality": cardinality}
    lake.commit_actions([{"remove": file}, {"add": file | {"deletionVector": vector}}])


def test_inline_vector_whose_last_block_is_padded_on_the_left(lake, file):
    data = struct.pack("<I", 1681511377) + BitMap64([3, 50, 99]).serialize()
    text = encode_z85(data[:-2]) + "##" + encode_z85(bytes(2) + data[-2:])[2:]
    commit_inline_vector(lake, file, text, len(data), 3)
    with lake.follow() as replica:
        lake.assert_replicated(replica)
        assert len(replica.rows["rates"]) == 97


@pytest.mark.parametrize("text", ["", "%%%%%", "é", "#####", encode_z85(struct.pack("<II", 1681511377, 9))])
def test_malformed_inline_vector_is_refused(lake, file, text):
    commit_inline_vector(lake, file, text, 8, 1)
    with pytest.raises(DataError, match="'rates'"), lake.follow():
        pass
