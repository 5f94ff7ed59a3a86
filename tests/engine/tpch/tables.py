"""TPC-H's tables with few rows, and with mostly those values that its queries select."""

from datetime import date, timedelta
from decimal import Decimal
from typing import NamedTuple


class Table(NamedTuple):
    """`keys` maps a row's number to its key columns. `values` has the choices for each other column."""

    source: str
    row_count: int
    keys: dict
    values: dict

    @property
    def types(self):
        types = {int: "BIGINT", str: "VARCHAR", Decimal: "DECIMAL(15,2)", date: "DATE"}
        return dict.fromkeys(self.keys, "BIGINT") | {
            n: types[type(items[0])] for n, items in self.values.items()
        }

    def create_row(self, number, random):
        """A table of a few rows has fixed values in each, so that all of them occur."""
        return {name: compute_key(number) for name, compute_key in self.keys.items()} | {
            name: choices[number] if len(choices) == self.row_count else random.choice(choices)
            for name, choices in self.values.items()
        }


def list_decimals(start, stop, step=1):
    return [Decimal(cents).scaleb(-2) for cents in range(start, stop, step)]


def list_party_values(prefix):
    values = {"name": WORDS, "address": WORDS, "nationkey": range(6), "acctbal": PRICES, "comment": COMMENTS}
    return {
        f"{prefix}_{name}": items for name, items in (values | {"phone": ["13-1", "31-2", "10-3"]}).items()
    }


WORDS = [f"word {number}" for number in range(50)]
COMMENTS = ["quick", "final", "even", "special requests", "Customer Complaints"]
PRICES = list_decimals(100, 100_000, 137)
DATES = [date(1993, 1, 1) + timedelta(days) for days in range(1400)]
TABLES = {
    "region": Table("crm", 3, {"r_regionkey": int}, {"r_name": ["EUROPE", "ASIA", "AMERICA"]}),
    "nation": Table(
        "crm",
        6,
        {"n_nationkey": int},
        {
            "n_name": ["FRANCE", "GERMANY", "SAUDI ARABIA", "JAPAN", "BRAZIL", "CANADA"],
            "n_regionkey": [0, 0, 1, 1, 2, 2],
        },
    ),
    "supplier": Table("crm", 40, {"s_suppkey": int}, list_party_values("s")),
    "customer": Table(
        "crm", 150, {"c_custkey": int}, list_party_values("c") | {"c_mktsegment": ["BUILDING", "MACHINERY"]}
    ),
    "part": Table(
        "lake",
        100,
        {"p_partkey": int},
        {
            "p_name": ["forest green", "pale green", "red"],
            "p_mfgr": WORDS,
            "p_brand": ["Brand#12", "Brand#23", "Brand#34"],
            "p_type": ["PROMO BRASS", "ECONOMY ANODIZED STEEL", "MEDIUM POLISHED TIN"],
            "p_size": [3, 15],
            "p_container": ["SM BOX", "MED BOX", "LG BOX"],
        },
    ),
    "partsupp": Table(
        "lake",
        4000,
        {"ps_partkey": lambda number: number // 40, "ps_suppkey": lambda number: number % 40},
        {"ps_availqty": range(1, 30), "ps_supplycost": PRICES},
    ),
    "orders": Table(
        "erp",
        1000,
        {"o_orderkey": int},
        {
            "o_custkey": range(100),
            "o_orderstatus": ["F", "O"],
            "o_totalprice": PRICES,
            "o_orderdate": DATES,
            "o_orderpriority": ["1-URGENT", "2-HIGH", "5-LOW"],
            "o_shippriority": [0],
            "o_comment": COMMENTS,
        },
    ),
    "lineitem": Table(
        "erp",
        3000,
        # The first orders have ten lines, and the others two or three.
        {
            "l_orderkey": lambda number: number // 10 if number < 500 else 50 + number % 950,
            "l_linenumber": int,
        },
        {
            "l_partkey": range(100),
            "l_suppkey": range(40),
            "l_quantity": list_decimals(100, 5100, 100),
            "l_extendedprice": PRICES,
            "l_discount": list_decimals(0, 11),
            "l_tax": list_decimals(0, 9),
            "l_returnflag": ["R", "A", "N"],
            "l_linestatus": ["F", "O"],
            **dict.fromkeys(["l_shipdate", "l_commitdate", "l_receiptdate"], DATES),
            "l_shipinstruct": ["DELIVER IN PERSON", "NONE"],
            "l_shipmode": ["AIR", "MAIL", "SHIP"],
        },
    ),
}
