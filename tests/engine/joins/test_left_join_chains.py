"""Every subset of updates in one step, for a left join whose condition reads an earlier one's input."""

from itertools import compress, product
from random import Random

import pytest

from tests.engine.test_hazards import ROW_COUNTS, View, upsert

pytestmark = pytest.mark.slow

SQL = """SELECT o.id, i.id AS item, d.id AS discount, s.body AS shipment FROM db.orders o
    LEFT JOIN db.items i ON i.ref = o.id
    LEFT JOIN db.tiers d ON d.ref = o.id AND d.body = i.body
    LEFT JOIN db.rates s ON s.ref = o.id"""


@pytest.mark.parametrize("seed", range(3))
def test_lost_match_pads_only_its_own_left_tuple(seed, monkeypatch):
    random = Random(seed)
    before = {"items": [(1, 1, "a"), (2, 1, "b")], "tiers": [(1, 1, "a")], "rates": [(1, 1, "a")]}
    before["orders"] = [(1, 1, "a")]
    for name in before:
        monkeypatch.setitem(ROW_COUNTS, name, 1000)
    for is_updated in product([False, True], repeat=len(before)):
        after = before | {
            name: [(1, 1, random.choice("bcd")), *before[name][1:]] for name in compress(before, is_updated)
        }
        view, expected = View(SQL), View(SQL)
        for target, tables in ((view, before), (view, after), (expected, after)):
            target.run_step(**{name: [upsert(*rows)] for name, rows in tables.items()})
        assert view.read_rows() == expected.read_rows()
