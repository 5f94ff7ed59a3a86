"""Searches in text columns without a dictionary, against DuckDB."""

import random

import pytest

from crossfeed.model.plan import InputColumn
from crossfeed.model.stored_view import StoredView
from crossfeed.serving.scan_requests import Call
from crossfeed.serving.store import fact_table
from tests.serving.gateway import Gateway, load_view
from tests.serving.store.reference import ComparedTable, build_relation

pytestmark = pytest.mark.integration

PIECES = "['a', 'A', 'k', 'K', '\u212a', 'i', '\u0130', '\u0131', 'é', '`', '@', '', '1']"
PIECE_LIST = f"[{PIECES}[1 + (hash(i, n) % 13)::INT] for n in range(i % 7)]"
# Each is stored in another form: dense, ASCII, sparse and hexadecimal.
TEXT_SQL = {
    "dense": f"if(i % 11 = 0, NULL, array_to_string({PIECE_LIST}, ''))",
    "plain": "array_to_string([['a', 'K', 'i', '1'][1 + (hash(i, n) % 4)::INT] for n in range(i % 9)], '')",
    "sparse": f"if(i % 5 = 0, {PIECES}[1 + i % 13] || 'k' || i, NULL)",
    "hexadecimal": "md5(i::VARCHAR)[:6]",
}


@pytest.fixture(autouse=True)
def limit_dictionaries(monkeypatch):
    monkeypatch.setattr(fact_table, "_MAX_DICTIONARY_LENGTH", 40)


def test_search_equals_like(context, pool):
    relation = build_relation("fact", 1, **dict.fromkeys(TEXT_SQL, "VARCHAR"))
    table, generator = ComparedTable(context, pool, StoredView(relation, ())), random.Random(1)
    for start, end, condition in [
        (0, 30, "false"),
        (30, 3000, "false"),
        (3000, 6000, "id0 > 30 AND id0 % 20 > 0"),
    ]:
        table.change_rows(
            "fact", condition, f"SELECT i, {', '.join(TEXT_SQL.values())} FROM range({start}, {end}) t(i)"
        )
    for _ in range(150):
        function = generator.choice(["", "lower"])
        needle = "".join(
            generator.choices("aki1`A" + "é\u212a" * (not function), k=generator.choice([1, 2, 2, 3]))
        )
        pattern, column = generator.choice(["x", "x%", "%x", "%x%", "%x%"]), generator.choice(list(TEXT_SQL))
        template = f"{function}({{0}}) LIKE '{pattern.replace('x', needle)}'"
        search = Call(
            template,
            (InputColumn(0, column),),
            "SEARCH",
            sql_type="BOOLEAN",
            texts=(needle, pattern, function),
        )
        condition = generator.choice([search, Call("NOT {0}", (search,), "NOT")])
        assert not table.check_rows([condition]).residual_indexes


@pytest.mark.parametrize(
    ("condition", "expected_count"),
    [
        ("note LIKE 'Pass 1%'", 1111),
        ("note NOT LIKE '%7'", 2700),
        ("note ILIKE '%SS 29%'", 111),
        ("lower(note) LIKE '%pass 29%'", 111),
        ("lower(note) LIKE '%Pass%'", 0),
        (r"note LIKE '%\_%'", 0),
    ],
)
def test_like_runs_in_the_kernel(tmp_path, condition, expected_count):
    with Gateway(tmp_path) as gateway, gateway.connect() as connection:
        load_view(gateway.database, "notes", "SELECT 'Pass ' || i AS note FROM range(3000) t(i)")
        sql = f"SELECT count(*) FROM notes WHERE {condition}"
        assert connection.execute(sql).fetchall() == [(expected_count,)]
        assert "aggregated by the kernel" in connection.execute(f"EXPLAIN {sql}").fetchone()[0]
