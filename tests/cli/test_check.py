import re

import psycopg
import pytest

from crossfeed.testbed.servers import EtcdCluster, MinioServer, PostgresServer
from crossfeed.testbed.servers.ports import PortReservation
from tests.cli.support import (
    execute_sql,
    format_cluster_settings,
    list_replication_objects,
    run_command,
    write_config,
)
from tests.system.rebuild.support import ObservedPipeline

pytestmark = [pytest.mark.system, pytest.mark.slow]

ORDERS_VIEW = {"totals": "SELECT id, amount FROM erp.orders"}


def test_check_and_explain_create_nothing(tmp_path, create_database):
    url = create_database()
    config_path = write_config(tmp_path, {"erp": url}, ORDERS_VIEW)
    check = run_command("check", config_path)
    assert check.returncode == 0, check.stdout
    assert "ok      source erp: postgres, orders" in check.stdout
    explain = run_command("explain", config_path, "TOTALS")
    assert "totals (new, so the next start builds it)" in explain.stdout
    assert "erp.orders, partitioned by id" in explain.stdout
    assert list(tmp_path.iterdir()) == [config_path]
    assert list_replication_objects(url) == []


def test_explain_escapes_text_that_the_locale_lacks(tmp_path, create_database):
    views = {"cities": "SELECT amount, 'Zürich' AS city FROM erp.orders"}
    config_path = write_config(tmp_path, {"erp": create_database()}, views)
    result = run_command("explain", config_path, environment={"PYTHONIOENCODING": "ascii"})
    assert "'Z\\xfcrich'" in result.stdout
    assert "columns id, amount\n" in result.stdout


def test_explain_of_unknown_view_lists_the_views(tmp_path):
    result = run_command("explain", write_config(tmp_path, {"erp": "unused"}, ORDERS_VIEW), "total")
    assert result.returncode == 2
    assert "Use one of: totals." in result.stdout


def test_one_problem_does_not_hide_the_others(tmp_path, create_database):
    closed_port = PortReservation()
    (tmp_path / "file").touch()
    config_path = write_config(
        tmp_path,
        {"erp": create_database(), "down": f"postgresql://user@127.0.0.1:{closed_port.port}/db"},
        {
            "two_bad_tables": "SELECT 1 AS a FROM erp.ordrs o JOIN erp.notes n ON n.body = o.id",
            "bad_column": "SELECT amont FROM erp.orders",
            "bad_sql": "SELECT amount FROM erp.orders LIMIT 1",
            "bad_source": "SELECT id FROM epr.orders",
            "unreachable": "SELECT id FROM down.orders",
            **ORDERS_VIEW,
        },
        f'[storage]\nurl = "./file/data"\n[metadata]\nurls = ["etcd://127.0.0.1:{closed_port.port}"]',
    )
    result = run_command("check", config_path)
    assert result.returncode == 2
    for expected in [
        "file is not a directory",
        "etcd at",
        "Did you mean orders?",
        'ALTER TABLE "public"."notes" ADD PRIMARY KEY',
        "source 'down': cannot connect",
        "amont",
        "FAILED  view bad_sql",
        "no source named 'epr'",
        "skipped view unreachable: needs down.orders",
        "ok      view totals",
    ]:
        assert expected in result.stdout
    assert "Problems found: 8" in result.stdout


def test_statements_of_one_run_fix_all_missing_privileges(tmp_path, create_database):
    url = create_database()
    execute_sql(url, "CREATE TABLE items (id int PRIMARY KEY); CREATE ROLE reader LOGIN")
    config_path = write_config(
        tmp_path,
        {"erp": url.replace("postgres@", "reader@")},
        {"both_tables": "SELECT id, amount FROM erp.orders JOIN erp.items USING (id)"},
    )
    statements = re.findall("Fix: Run.*?: (.*)", run_command("check", config_path).stdout)
    assert sorted(text.split()[0] for text in statements) == ["ALTER", "CREATE", "GRANT", "GRANT"]
    execute_sql(url, "".join(statements))
    assert run_command("check", config_path).returncode == 0


def test_object_store_credentials_are_tested(tmp_path, create_database):
    url = create_database()
    with MinioServer(tmp_path / "minio") as minio, EtcdCluster(tmp_path / "etcd", 1) as etcd:
        storage = format_cluster_settings(minio, etcd)
        config_path = write_config(tmp_path, {"erp": url}, ORDERS_VIEW, storage)
        right = run_command("check", config_path, environment={"S3_SECRET": "testbed-secret"})
        wrong = run_command("check", config_path, environment={"S3_SECRET": "wrong-secret"})
    assert right.returncode == 0, right.stdout
    assert "FAILED  storage" in wrong.stdout
    assert "credentials in storage.options" in wrong.stdout
    assert "-secret" not in right.stdout + wrong.stdout


def test_check_finds_what_run_refuses_at_its_start(tmp_path, create_database):
    url, settings = create_database(), '[storage]\nlocal_directory = "state"\nurl = '
    path = write_config(tmp_path, {"old": url}, {"ids": "SELECT id FROM old.orders"}, f'{settings}"data"')
    with ObservedPipeline(path, worker_count=1) as pipeline:
        pipeline.wait_for_status("ids", "fresh")
    write_config(
        tmp_path, {"erp": url}, ORDERS_VIEW, f'{settings}"empty"\n[monitoring]\nlisten = "127.0.0.1"'
    )
    output = run_command("check", path).stdout
    for expected in ("lacks the objects", "has left the file", "is not an address", "Problems found: 3"):
        assert expected in output
    assert not (tmp_path / "empty").exists()


def test_check_opens_a_replication_connection_and_warns_of_unlimited_wal(tmp_path):
    with PostgresServer(tmp_path / "postgres", {"max_wal_senders": 1}) as server:
        execute_sql(server.url, "CREATE TABLE orders (id int PRIMARY KEY, amount int)")
        config_path = write_config(tmp_path, {"erp": server.url}, ORDERS_VIEW)
        with psycopg.connect(server.url, replication="database"):
            result = run_command("check", config_path)
        assert (result.returncode, "max_wal_senders" in result.stdout) == (2, True)
        with ObservedPipeline(config_path, worker_count=1) as pipeline:  # Its capture has the only sender.
            pipeline.wait_for_status("totals", "fresh")
            assert "Warning: max_slot_wal_keep_size is -1" in pipeline.run_command("check")
            execute_sql(server.url, "ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'")
            execute_sql(server.url, "SELECT pg_reload_conf()")
            pipeline.wait_for(lambda: "Warning" not in pipeline.run_command("check"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every column with a source type is wrapped")
def test_unread_array_of_an_enum_does_not_refuse_a_view(tmp_path, create_database):
    execute_sql(
        url := create_database(), "CREATE TYPE tag AS ENUM ('gift'); ALTER TABLE orders ADD tags tag[]"
    )
    config_path = write_config(tmp_path, {"erp": url}, {"ids": "SELECT id FROM erp.orders"})
    config_path.write_text(f'{config_path.read_text()}dialect = "postgres"\n')
    result = run_command("explain", config_path)
    assert result.returncode == 0, result.stdout
