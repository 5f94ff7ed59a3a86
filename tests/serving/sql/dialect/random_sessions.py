"""Seeded random sessions, in which prepared statements and cursors outlive settings and transactions."""

import random

_SETTINGS = [
    *(f"TimeZone = '{zone}'" for zone in ("UTC", "Asia/Tokyo", "America/New_York")),
    *("DateStyle = 'ISO, DMY'", "DateStyle = 'ISO, MDY'"),
]
_SOURCES = [
    "typed",
    "(VALUES (1, timestamptz '2024-11-03 05:30+00', timestamp '2024-03-10 02:30', date '01/02/2024'), "
    "(2, '2024-11-03', '03/11/2024', '2024-11-03'), (3, NULL, NULL, NULL)) typed(id, tz, ts, d)",
]
_EXPRESSIONS = [
    *("tz", "tz::text", "tz::date", "ts::timestamptz", "date_trunc('day', tz)", "tz > ts", "ROW(tz)::text"),
    *("tz > '2024-11-03 01:00'", "d < '03/11/2024'", "tz - '2024-01-01'", "tz <@ '[2024-11-03,)'::tstzrange"),
    *("tz = ANY ('{2024-11-03 05:30}')", "d + timetz '12:00'", "'2024-11-03'::text::timestamptz"),
    *("('01/02/' || 2020 + id)::date", "date '2024-11-03'::timestamptz", "to_char(tz, 'HH24 TZ')"),
]


class SessionGenerator:
    """Some statements fail, such as a FETCH from a cursor that a rollback has closed."""

    def __init__(self, seed):
        self._choose = random.Random(seed).choice

    def generate_statements(self):
        choose = self._choose
        yield from ("ROLLBACK", "DISCARD ALL", self._generate_setting())
        yield f"PREPARE p AS {self._generate_query('WHERE tz IS DISTINCT FROM $1')}"
        yield from ("BEGIN", self._generate_setting(), "SAVEPOINT s", self._generate_setting())
        yield f"DECLARE c CURSOR {choose(['', 'WITH HOLD'])} FOR {self._generate_query()}"
        yield from (self._generate_change() for _ in range(4))
        # PostgreSQL evaluates each row at its FETCH, so the settings stay the same between the two.
        yield from (choose(["FETCH 2 c", "MOVE 1 c"]), "FETCH ALL c")
        yield choose(["COMMIT", "ROLLBACK"])
        yield from (self._generate_change() for _ in range(2))
        yield from ("EXECUTE p('2024-11-03 05:30')", "SELECT timestamptz 'epoch'", "SHOW DateStyle")

    def _generate_setting(self):
        return f"SET {self._choose(['', '', 'LOCAL'])} {self._choose(_SETTINGS)}"

    def _generate_change(self):
        controls = ["SAVEPOINT s", "RELEASE s", "ROLLBACK TO s", "COMMIT", "COMMIT AND CHAIN", "RESET ALL"]
        others = ["EXECUTE p('03/11/2024 05:30')", self._choose(controls)]
        return self._choose([self._generate_setting(), self._choose(others)])

    def _generate_query(self, condition=""):
        """The outputs are cast, since a held cursor formats a `timestamptz` in the zone of its COMMIT."""
        value = self._choose(_EXPRESSIONS)
        key = self._choose([value, f"({value})::text"])
        rows = f"FROM {self._choose(_SOURCES)} {condition}"
        return self._choose(
            [
                f"SELECT id, ({value})::text, ({self._choose(_EXPRESSIONS)})::text {rows} ORDER BY {key}, id",
                f"SELECT min(id), ({value})::text {rows} GROUP BY {key} ORDER BY 1",
            ]
        )
