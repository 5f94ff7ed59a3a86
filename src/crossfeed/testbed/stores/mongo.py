"""Shipments in MongoDB.

A write to one document and a transaction each have a single cluster time, which the server returns as
`operationTime`. A bulk write outside a transaction has several, so only the initial load uses one.
"""

import random
from collections.abc import Sequence
from datetime import datetime, timedelta
from functools import cache
from typing import Any

import bson
import pyarrow as pa
import pymongo
from bson.raw_bson import RawBSONDocument
from pymongo.client_session import ClientSession

from crossfeed.model.errors import DataError
from crossfeed.testbed.stores.base import Row, Statement, StoreWriter

_FIELD_PATHS = {"city": "dest.city", "scan_count": "tracking.scan_count"}
_MANIFEST_COUNT = 4096

_Request = pymongo.InsertOne | pymongo.UpdateOne | pymongo.DeleteOne


class ShipmentsWriter(StoreWriter):
    def __init__(self, url: str) -> None:
        super().__init__(url)
        self._client = pymongo.MongoClient[dict](url, w=1)
        self._collection = self._client.get_default_database().shipments
        self._session = self._client.start_session(causal_consistency=False)

    def create_table(self) -> None:
        # Each scattered update reads and rewrites a page, which by default holds up to 128 KB of documents.
        engine = {"wiredTiger": {"configString": "leaf_page_max=16KB,memory_page_image_max=32KB"}}
        self._collection.database.create_collection(self._collection.name, storageEngine=engine)

    def load_rows(self, rows: pa.Table) -> None:
        self._collection.insert_many(map(_build_document, rows.to_pylist()), ordered=False)

    def commit_transaction(self, statements: Sequence[Statement]) -> int:
        requests = [request for statement in statements for request in _build_requests(statement)]

        def write_requests(session: ClientSession) -> None:
            result = self._collection.bulk_write(requests, session=session)
            document_count = result.inserted_count + result.matched_count + result.deleted_count
            if document_count != len(requests):
                raise DataError(f"A write changed {document_count} shipments instead of {len(requests)}.")

        if len(requests) == 1:
            write_requests(self._session)
        else:
            self._session.with_transaction(write_requests)
        cluster_time = self._session.operation_time
        assert cluster_time is not None
        return cluster_time.time << 32 | cluster_time.inc

    def close(self) -> None:
        self._client.close()


def _build_requests(statement: Statement) -> list[_Request]:
    requests: list[_Request] = [
        pymongo.DeleteOne({"_id": bson.ObjectId(row["_id"])}) for row in statement.deleted_rows
    ]
    for row in statement.written_rows:
        if statement.columns:
            update: dict[str, Row] = {}
            for column in statement.columns:
                operator = "$unset" if row[column] is None else "$set"
                update.setdefault(operator, {})[_FIELD_PATHS.get(column, column)] = row[column]
            requests.append(pymongo.UpdateOne({"_id": bson.ObjectId(row["_id"])}, update))
        else:
            requests.append(pymongo.InsertOne(_build_document(row)))
    return requests


def _build_document(row: Row) -> dict[str, Any]:
    """Return a document of about 1 KB. A NULL `order_id` is null, and a NULL `carrier_id` is missing."""
    scan_count = row["scan_count"]
    document = {
        "_id": bson.ObjectId(row["_id"]),
        "order_id": row["order_id"],
        "status": row["status"],
        "dest": {"city": row["city"], "street": f"{scan_count} Harbour Road", "postcode": row["_id"][-5:]},
        "tracking": {"scan_count": scan_count, "provider": "handheld"},
        "manifest": _build_manifest(int(row["_id"][-6:], 16) % _MANIFEST_COUNT),
    }
    if row["carrier_id"] is not None:
        document["carrier_id"] = row["carrier_id"]
    return document


@cache
def _build_manifest(manifest_index: int) -> RawBSONDocument:
    """Return the part of a document that no view reads."""
    generator = random.Random(manifest_index)
    packages = [
        {
            "barcode": generator.randbytes(12).hex(),
            "description": generator.choice(["machine parts", "textiles", "frozen food", "printed matter"]),
            "dimensions_cm": [generator.randrange(10, 200) for _ in range(3)],
            "weight_kg": generator.random() * 100,
            "packed_at": datetime(2024, 1, 1) + timedelta(seconds=generator.randrange(10**7)),
        }
        for _ in range(5)
    ]
    return RawBSONDocument(bson.encode({"seal": generator.randbytes(16).hex(), "packages": packages}))
