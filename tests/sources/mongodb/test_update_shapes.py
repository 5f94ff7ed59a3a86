"""Random updates, compared at every checkpoint with the server's own snapshot at that position."""

import itertools
import json
import random
import threading

import pytest
from pymongo.errors import WriteError

from crossfeed.sources.mongodb import pending_reads
from tests.sources.mongodb.helpers import build_replica, get_rows, get_url, read_snapshot

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SCALAR_PATHS = ["n", "dest.city", "dest.geo.zone", "legs.0.hub", "legs.2.hub", "point.1", "by_id.7"]
JSON_PATHS = ["meta", "dest.geo", "legs.1", "tags"]
DOCUMENT_COUNT = 12
PADDING = "x" * 200


def get_path(value, path):
    for name in path.split("."):
        if isinstance(value, list):
            value = value[int(name)] if int(name) < len(value) else None
        else:
            value = value.get(name) if isinstance(value, dict) else None
    return value


def build_expected_row(document, json_paths):
    values = [get_path(document, path) for path in json_paths]
    texts = [None if value is None else json.dumps(value, separators=(",", ":")) for value in values]
    return (*(get_path(document, path) for path in SCALAR_PATHS), *texts)


class Writer:
    def __init__(self, collection, seed):
        self.collection = collection
        self.random = random.Random(seed)

    def build_value(self, path):
        """Return a value for `path` that fits every column at or below it."""
        name = path.rpartition(".")[2]
        fields = {
            "": ["n", "dest", "legs", "point", "by_id", "meta", "tags", "other"],
            "dest": ["city", "geo", "street"],
            "geo": ["zone", "other"],
            "by_id": ["7", "8"],
            "meta": ["a", "b"],
        }.get(name, ["hub", "other"] if path.startswith("legs.") and name.isdigit() else None)
        if path and self.random.random() < 0.2:
            return self.random.choice([None, 5])
        if name in ("legs", "point", "tags"):
            return [self.build_value(f"{path}.{index}") for index in range(self.random.randrange(5))]
        if fields is None:
            return self.random.randrange(4)
        value = {f: self.build_value(f"{path}.{f}".lstrip(".")) for f in fields if self.random.random() < 0.8}
        # The server logs a pipeline update as a replacement unless the difference is the smaller.
        return value | {"padding": "x" * 200}

    def build_update(self):
        choose = self.random.choice
        paths = [*SCALAR_PATHS, *JSON_PATHS, "dest", "legs", "point", "by_id", "other", "dest.street"]
        paths += ["legs.0", "legs.2", "legs.1.other", "legs.4.hub", "point.3", "meta.a", "dest.geo.other"]
        path, other_path, array = choose(paths), choose(paths), choose(["legs", "point", "tags"])
        top_level = choose(["n", "dest", "legs", "point", "by_id", "meta"])
        dotted = {"field": choose(["dest.city", "dest.geo", "meta.a", "point.1"]), "input": "$$ROOT"}
        sliced = {"$cond": [{"$isArray": f"${array}"}, {"$slice": [f"${array}", choose([1, 2, 3])]}, []]}
        set_dotted = {"$replaceWith": {"$setField": dotted | {"value": choose(["text", 1, 2])}}}
        nested_dotted = {"field": "geo.zone", "input": "$dest", "value": choose(["text", 3])}
        is_document = {"$eq": [{"$type": "$dest"}, "object"]}
        set_literal = {"$set": {top_level: {"$literal": self.build_value(top_level)}}}
        return choose(
            [
                {"$set": {path: self.build_value(path)}},
                {"$set": {path: self.build_value(path), other_path: self.build_value(other_path)}},
                {"$set": {path: self.build_value(path)}, "$unset": {other_path: ""}},
                {"$unset": {path: ""}},
                {"$inc": {choose(SCALAR_PATHS): 1}},
                {"$rename": choose([{"n": "dest.city"}, {"dest.geo.zone": "other"}, {"dest": "meta"}])},
                {"$push": {array: self.build_value(f"{array}.0")}},
                {"$push": {array: {"$each": [self.build_value(f"{array}.0")], "$position": 0, "$slice": 3}}},
                {"$pop": {array: choose([1, -1])}},
                {"$pull": {array: 5}},
                {"$set": {"legs.$[].hub": self.random.randrange(4)}},
                [{"$set": {array: sliced}}],
                [set_literal],
                [{"$unset": choose(["dest.city", "dest.geo", "legs.hub", "n"])}],
                [set_dotted],
                [set_dotted, set_literal],
                [set_dotted, {"$set": {"dest.city": self.random.randrange(4)}}],
                [{"$replaceWith": {"$unsetField": dotted}}],
                [{"$set": {"dest": {"$cond": [is_document, {"$setField": nested_dotted}, "$dest"]}}}],
            ]
        )

    def write_once(self, session=None):
        key = {"_id": self.random.randrange(DOCUMENT_COUNT)}
        draw = self.random.random()
        if draw < 0.03:
            self.collection.delete_one(key, session=session)
        elif draw < 0.2:
            self.collection.replace_one(key, self.build_value(""), upsert=True, session=session)
        else:
            self.collection.update_one(key, self.build_update(), session=session)

    def write_group(self):
        """Make one write, or a transaction of several. The server rejects some random updates."""
        try:
            if self.random.random() < 0.8:
                return self.write_once()
            with self.collection.database.client.start_session() as session, session.start_transaction():
                for _ in range(4):
                    self.write_once(session)
        except WriteError:
            pass


def build_columns(json_paths):
    declared = [(path, "BIGINT") for path in SCALAR_PATHS] + [(path, "JSON") for path in json_paths]
    return {f"c{index}": {"path": path, "type": type_} for index, (path, type_) in enumerate(declared)}


def assert_exact(replica, collection, json_paths):
    documents = read_snapshot(collection, replica.checkpoint)
    assert get_rows(replica) == {str(d["_id"]): build_expected_row(d, json_paths) for d in documents}


@pytest.mark.parametrize(
    ("seed", "json_paths", "has_post_images"),
    [(1, [], False), (2, JSON_PATHS, False), (3, JSON_PATHS, True)],
    ids=["scalars", "json", "json_with_post_images"],
)
def test_every_update_shape_is_applied(database, seed, json_paths, has_post_images):
    database.command("collMod", "shipments", changeStreamPreAndPostImages={"enabled": has_post_images})
    writer = Writer(database.shipments, seed)
    with build_replica(get_url(database), build_columns(json_paths)) as replica:
        replica.backfill()
        for _ in range(120):
            for _ in range(6):
                writer.write_group()
            head = replica.session.fetch_head()
            while replica.checkpoint.position.log_offset < head:
                assert replica.read_batch(0)
                assert_exact(replica, database.shipments, json_paths)


def test_positions_are_exact_with_concurrent_writes_backfill_and_restarts(database):
    writer = Writer(database.shipments, 4)
    database.shipments.insert_many({"_id": key} | writer.build_value("") for key in range(DOCUMENT_COUNT))
    is_stopped = threading.Event()

    def write_until_stopped():
        while not is_stopped.is_set():
            writer.write_group()

    thread = threading.Thread(target=write_until_stopped)
    thread.start()
    try:
        with build_replica(get_url(database), build_columns(JSON_PATHS), chunk_row_count=2) as replica:
            replica.backfill(after_chunk=replica.reopen)
            for batch_number in range(150):
                assert replica.read_batch(0)
                assert_exact(replica, database.shipments, JSON_PATHS)
                if batch_number % 10 == 0:
                    replica.reopen()
    finally:
        is_stopped.set()
        thread.join()


def test_update_inside_a_field_with_an_empty_or_dotted_name_changes_no_column(database):
    def build_document(names, value):
        for name in reversed(names):
            value = {name: value, "padding": padding}
        declared = {"1": 2, "b": {"1": 3}}
        return {"1": 1, "b": 4} | value | {"a": declared | value.get("a", {})}

    padding = "x" * 200
    array, fields = [padding, 7, 8], {"padding": padding, "1": 7, "b": 7}
    changes = [(array, [padding]), (array, [padding, 9, 8]), (fields, {"padding": padding})]
    changes += [(fields, fields | {"1": 9, "b": 9}), (7, 9)]
    names = ["", ".", "a.", ".a", "a.b", "a.1", "b.1"]
    paths = [path for n in names for path in ([n], ["a", n], [n, "a"], [n, n], ["a", n, "b"], [n, "a", "b"])]
    cases = {repr(case).replace(padding, "x"): case for case in itertools.product(paths, changes)}
    database.shipments.insert_many(
        {"_id": key} | build_document(path, old) for key, (path, (old, _)) in cases.items()
    )
    declared_paths = ["1", "a.1", "a.b.1", "b"]
    columns = {f"c{index}": {"path": path, "type": "BIGINT"} for index, path in enumerate(declared_paths)}
    with build_replica(get_url(database), columns) as replica:
        replica.backfill()
        for key, (path, (_, new)) in cases.items():
            document = {"_id": key} | build_document(path, new)
            database.shipments.update_one({"_id": key}, [{"$replaceWith": {"$literal": document}}])
        replica.catch_up()
        assert get_rows(replica) == dict.fromkeys(cases, (1, 2, 3, 4))


@pytest.mark.parametrize("names", ["ab", "12"])
@pytest.mark.parametrize(("has_post_images", "has_snapshots"), [(False, True), (True, True), (True, False)])
def test_json_column_has_the_field_order_of_a_pipeline_update(
    database, monkeypatch, has_post_images, has_snapshots, names
):
    if not has_snapshots:
        expired_concern = pending_reads.build_snapshot_concern(1 << 32)
        monkeypatch.setattr(pending_reads, "build_snapshot_concern", lambda _: expired_concern)
    database.command("collMod", "shipments", changeStreamPreAndPostImages={"enabled": has_post_images})
    padding = {"padding": "x" * 200}
    fields = dict(zip(names, (1, 2), strict=True))
    database.shipments.insert_one({"_id": 1, "meta": padding | fields})
    with build_replica(get_url(database), build_columns(["meta"])) as replica:
        replica.backfill()
        update = {"$replaceWith": {"$literal": {"_id": 1, "meta": padding | dict(reversed(fields.items()))}}}
        database.shipments.update_one({}, [update])
        replica.catch_up()
        assert_exact(replica, database.shipments, ["meta"])


def test_field_order_of_a_late_post_image_is_right_after_a_reconnection(database, monkeypatch):
    database.command("collMod", "shipments", changeStreamPreAndPostImages={"enabled": True})
    padding, expired_concern = {"padding": "x" * 200}, pending_reads.build_snapshot_concern(1 << 32)
    database.shipments.insert_many({"_id": key, "meta": padding | {"a": 1, "b": 2}} for key in (1, 2))
    with build_replica(get_url(database), build_columns(["meta"])) as replica:
        replica.backfill()
        with monkeypatch.context() as patch:
            patch.setattr(pending_reads, "build_snapshot_concern", lambda _: expired_concern)
            update = {"$replaceWith": {"_id": "$_id", "meta": {"$literal": padding | {"b": 2, "a": 1}}}}
            database.shipments.update_many({}, [update])
            database.shipments.delete_one({"_id": 2})
            replica.catch_up()
        replica.reopen()
        replica.catch_up()
        assert_exact(replica, database.shipments, ["meta"])


@pytest.mark.parametrize("json_update", [{"tags": [PADDING, 1]}, {"meta": {"padding": PADDING, "a": 1}}])
def test_moved_field_has_its_new_value_although_the_post_image_has_the_old_one_too(database, json_update):
    database.command("collMod", "shipments", changeStreamPreAndPostImages={"enabled": True})
    document = {"_id": 1, "tags": [PADDING, 0], "meta": {"padding": PADDING, "a": 0}}
    database.shipments.insert_one(document | {"dest": {"city": 1, "geo": {"zone": 1}, "padding": PADDING}})
    with build_replica(get_url(database), build_columns(JSON_PATHS)) as replica:
        replica.backfill()
        document |= json_update | {"dest": {"padding": PADDING, "city": 2, "geo": {"zone": 2}}}
        database.shipments.update_one({}, [{"$replaceWith": {"$literal": document}}])
        replica.catch_up()
        assert_exact(replica, database.shipments, JSON_PATHS)


@pytest.mark.parametrize("names", [["a", "b", "0", "1"], ["a", "$ref", "$id", "$db"]])
def test_post_images_give_exact_rows_without_a_read_after_random_moves(database, monkeypatch, names):
    def change_value(value, depth):
        """Return `value` with some fields moved to the end, assigned, added or removed."""
        if isinstance(value, list):
            return [change_value(item, depth - 1) for item in value] + [{}] * (generator.random() < 0.03)
        if not isinstance(value, dict) or not depth:
            return generator.randrange(3) if isinstance(value, int) and generator.random() < 0.2 else value
        fields = {n: change_value(v, depth - 1) if generator.random() < 0.4 else v for n, v in value.items()}
        for name in generator.sample(names, generator.randrange(3)):
            old_value = fields.pop(name, {"padding": PADDING})
            if generator.random() < 0.9:
                fields[name] = generator.choice([old_value, old_value, 3, "text", {"a": [{"b": 0}]}])
        return fields

    monkeypatch.setattr(pending_reads, "build_snapshot_concern", lambda _: pytest.fail("a document is read"))
    database.command("collMod", "shipments", changeStreamPreAndPostImages={"enabled": True})
    generator, paths = random.Random(1), ["meta", "meta.a", "dest.a", "dest.b.a", "dest.0"]
    columns = {f"c{index}": {"path": path, "type": "JSON"} for index, path in enumerate(paths)}
    value = {"padding": PADDING, "b": {"a": 0, "padding": PADDING}}
    documents = [{"_id": key, "meta": value, "dest": value} for key in range(30)]
    database.shipments.insert_many(documents)
    with build_replica(get_url(database), columns) as replica:
        replica.backfill()
        for _ in range(20):
            for document in documents:
                document |= {name: change_value(document[name], 3) for name in ("meta", "dest")}
                database.shipments.update_one(
                    {"_id": document["_id"]}, [{"$replaceWith": {"$literal": document}}]
                )
            replica.catch_up()
            with build_replica(get_url(database), columns) as reloaded:
                reloaded.backfill()
            assert replica.rows == reloaded.rows
