"""The comparison of a pre-filtered mirror with its collection."""

import pytest
from bson import ObjectId

from tests.sources.mirror_checks import open_mirror_check
from tests.sources.mongodb.helpers import build_replica, get_url

pytestmark = pytest.mark.integration


def test_only_a_wrong_row_that_fails_the_prefilter_is_reported(database, tmp_path):
    keys = [1, "two", ObjectId("0" * 24), 4, 5]
    database.shipments.insert_many({"_id": key, "kind": 0, "amount": 5} for key in keys)
    with build_replica(get_url(database), {"kind": "BIGINT", "amount": "BIGINT"}) as replica:
        replica.backfill()
    rows = [row | {"amount": 5 if row["_id"] == "4" else 4} for row in replica.rows["shipments"].values()]
    sql = "SELECT * FROM tms.shipments WHERE kind = 1"
    with open_mirror_check(replica.source, "shipments", sql, rows, "prefilter", tmp_path) as list_examples:
        database.shipments.update_one({"_id": 5}, {"$set": {"amount": 6}})
        examples = list_examples()
    assert examples == [
        f'_id = "{key}": amount is 4 in the mirror and 5 in the source' for key in ("0" * 24, "1", "two")
    ]
