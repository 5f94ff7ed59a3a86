"""Archives format 1 pipelines in states that only it has. Run it with the package of commit 420ae71."""

import json
import tarfile
import tempfile
from pathlib import Path

from deltalake import DeltaTable

from crossfeed.config.loader import load_config
from crossfeed.storage.manifest import read_manifest
from crossfeed.storage.pipeline_storage import open_storage
from tests.stored_formats.archive import ARCHIVE_DIRECTORY, append_rows, read_tables, wait_until_exact
from tests.system.rebuild.support import ObservedPipeline

PRICED_SQL = """SELECT o.order_id, o.note, o.amount * r.rate AS cost, r.rate
    FROM lake.orders o LEFT JOIN cards.rates r USING (carrier_id)"""


def write_config(directory, views, access="auto", cluster_section=""):
    text = '[storage]\nurl = "data"\n'
    for source, table, key in (("lake", "orders", "order_id"), ("cards", "rates", "carrier_id")):
        text += f'[sources.{source}]\ntype = "delta"\nurls = ["lake"]\naccess = "{access}"\n'
        text += f'tables.{table}.primary_key = ["{key}"]\n'
    text += "".join(f"[views.{name}]\nsql = {json.dumps(sql)}\n" for name, sql in views.items())
    (directory / "crossfeed.toml").write_text(text + cluster_section)
    return ObservedPipeline(directory / "crossfeed.toml")


def read_records(pipeline):
    return {record.name: record for record in pipeline.read_views().records.values()}


def check_piece_kinds(pipeline, expected_names):
    objects = open_storage(load_config(pipeline.config_path)).objects
    for record in read_records(pipeline).values():
        layers = read_manifest(objects, record.manifest).layers
        assert expected_names <= {piece.kind.name for layer in layers for piece in layer}


def stop_in_staged_fan_out(directory):
    """The paused gateway applies no slice, so the fan-out waits after its first one."""
    views = {"priced": PRICED_SQL}
    with write_config(directory, views, cluster_section="[cluster]\nfan_out_slice_rows = 20\n") as pipeline:
        wait_until_exact(pipeline, read_tables(directory))
        with pipeline.pause_role("gateway"):
            DeltaTable(directory / "lake/rates").update({"rate": "rate + 1", "carrier_id": "carrier_id - 1"})
            pipeline.wait_for(lambda: getattr(read_records(pipeline)["priced"].fan_out, "watermark", 0))
            cursors = [cursor.text for cursor in read_records(pipeline)["priced"].cursors]
            DeltaTable(directory / "lake/orders").delete("order_id % 50 = 1")
            pipeline.wait_for(lambda: [c.text for c in read_records(pipeline)["priced"].cursors] != cursors)
            pipeline.kill()
    assert read_records(pipeline)["priced"].fan_out.watermark
    write_config(directory, views)


def stop_after_staged_fan_out(directory):
    """The paused compactor leaves the replaced rows, and the patch that deletes them."""
    views = {"priced": PRICED_SQL}
    with write_config(directory, views, cluster_section="[cluster]\nfan_out_slice_rows = 20\n") as pipeline:
        wait_until_exact(pipeline, read_tables(directory))
        with pipeline.pause_role("compactor"):
            for index in range(2):
                DeltaTable(directory / "lake/rates").update({"carrier_id": "carrier_id - 1"})
                DeltaTable(directory / "lake/orders").delete(f"order_id % 50 = {index}")
                wait_until_exact(pipeline, read_tables(directory))
            pipeline.kill()
    check_piece_kinds(pipeline, {"TEMPORARY", "PATCHES"})
    write_config(directory, views)


def stop_with_pending_overlays(directory):
    views = {
        "rated": "SELECT o.*, r.rate FROM lake.orders o LEFT JOIN cards.rates r USING (carrier_id)",
        "paid": "SELECT order_id, rate FROM rated WHERE is_paid",
    }
    section = "[cluster]\noverlay_threshold_rows = 10\n"
    with write_config(directory, views, cluster_section=section) as pipeline:
        wait_until_exact(pipeline, read_tables(directory))
        DeltaTable(directory / "lake/rates").update({"rate": "rate + 1"})
        wait_until_exact(pipeline, read_tables(directory))
    check_piece_kinds(pipeline, {"PATCHES"})
    write_config(directory, views)


def stop_with_partial_mirrors(directory):
    with write_config(directory, {"priced": f"{PRICED_SQL} WHERE order_id % 4 = 1"}, "prefilter") as pipeline:
        wait_until_exact(pipeline, read_tables(directory))
    paths = {mirror.path for mirror in read_records(pipeline)["priced"].partial_mirrors.values()}
    assert paths == {"lookup", "prefilter"}, paths


def stop_with_hot_keys(directory):
    views = {
        "carried": "SELECT r.*, o.order_id FROM cards.rates r LEFT JOIN lake.orders o USING (carrier_id)",
        "paired": """SELECT a.order_id, b.order_id AS other_id, r.rate FROM lake.orders a
            LEFT JOIN lake.orders b ON b.order_id + 1 = a.order_id * 2 AND b.is_paid
            JOIN cards.rates r ON r.carrier_id = a.carrier_id WHERE a.amount > r.rate""",
    }
    with write_config(directory, views, cluster_section="[cluster]\nhot_key_rows = 10\n") as pipeline:
        for index in range(3):
            wait_until_exact(pipeline, read_tables(directory))
            DeltaTable(directory / "lake/orders").delete(f"order_id % 50 = {index}")
        wait_until_exact(pipeline, read_tables(directory))
    assert any(keys.before for keys in read_records(pipeline)["carried"].hot_keys.values())


STATES = {
    "staged-fan-out": stop_in_staged_fan_out,
    "finished-fan-out": stop_after_staged_fan_out,
    "pending-overlays": stop_with_pending_overlays,
    "partial-mirrors": stop_with_partial_mirrors,
    "hot-keys": stop_with_hot_keys,
}


def write_archive(directory, state):
    append_rows(directory, "orders", 0, 500)
    # Only a partition column can be looked up.
    append_rows(directory, "rates", 0, 8, ["carrier_id"] if state == "partial-mirrors" else None)
    STATES[state](directory)
    with tarfile.open(ARCHIVE_DIRECTORY / f"format-1-{state}.tar.xz", "x:xz") as archive:
        for name in ("crossfeed.toml", "data", "lake"):
            archive.add(directory / name, name)


if __name__ == "__main__":
    for state in STATES:
        if not (ARCHIVE_DIRECTORY / f"format-1-{state}.tar.xz").exists():
            with tempfile.TemporaryDirectory() as temporary_directory:
                write_archive(Path(temporary_directory), state)
