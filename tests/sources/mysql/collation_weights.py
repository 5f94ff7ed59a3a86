"""Writes the weight tables of `crossfeed.model.exact.collations` from real servers.

    python -m tests.sources.mysql.collation_weights /usr/share/perl/5.36.0/Unicode/Collate/allkeys.txt

The argument is Unicode's collation table. It only supplies the sequences that are tested for contractions.
"""

import gzip
import re
import sys
import tempfile
from pathlib import Path

from crossfeed.model.exact.collations import WEIGHTS_DIRECTORY
from tests.sources.mysql.database import Database, build_server

CHARACTERS = [chr(item) for item in range(sys.maxunicode + 1) if not 0xD800 <= item <= 0xDFFF]


def get_table_name(database):
    return "uca1400_nopad" if database.is_mariadb else "0900"


def store_texts(database, texts):
    database.execute("DROP TABLE IF EXISTS texts", "CREATE TABLE texts (id int PRIMARY KEY, value text)")
    with database.connection.cursor() as cursor:
        cursor.executemany("INSERT INTO texts VALUES (%s, %s)", list(enumerate(texts)))


def fetch_weights(database, texts):
    """Return the primary and the secondary weights of each text, as bytes."""
    store_texts(database, texts)
    prefix = f"weight_string(value COLLATE utf8mb4_{get_table_name(database)}"
    rows = database.query(f"SELECT {prefix}_ai_ci), {prefix}_as_ci) FROM texts ORDER BY id")
    separator_size = 0 if database.is_mariadb else 2
    return [(primary, both[len(primary) + separator_size :]) for primary, both in rows]


def format_table(database, sequences):
    weights = dict(zip(CHARACTERS, fetch_weights(database, CHARACTERS), strict=True))
    lines = [
        [sequence, 1, *levels]
        for sequence, levels in zip(sequences, fetch_weights(database, sequences), strict=True)
        if levels != tuple(map(b"".join, zip(*map(weights.get, sequence), strict=True)))
    ]
    next_levels = None
    for character in map(chr, range(sys.maxunicode + 1)):
        primary, secondary = levels = weights.get(character) or next_levels or (b"", b"")
        if levels == next_levels:
            lines[-1][1] += 1
        else:
            lines.append([character, 1, primary, secondary])
        is_last = primary.endswith(b"\xff\xff")
        successor = primary and not is_last and (int.from_bytes(primary) + 1).to_bytes(len(primary))
        next_levels = None if is_last else (successor, secondary)
    return "".join(
        f"{' '.join(f'{ord(item):x}' for item in text)};{count:x};{primary.hex()};{secondary.hex()}\n"
        for text, count, primary, secondary in lines
    )


def write_tables(unicode_table_path):
    matches = re.findall(r"^[\dA-F]+(?: [\dA-F]+)+", unicode_table_path.read_text(), re.MULTILINE)
    sequences = ["".join(chr(int(item, 16)) for item in match.split()) for match in matches]
    sequences.sort(key=lambda sequence: (len(sequence), sequence))
    for flavor in ("8.4", "mariadb"):
        with tempfile.TemporaryDirectory() as directory, build_server(flavor, Path(directory)) as server:
            database = Database(server)
            data = gzip.compress(format_table(database, sequences).encode(), mtime=0)
            (WEIGHTS_DIRECTORY / f"{get_table_name(database)}.txt.gz").write_bytes(data)


if __name__ == "__main__":
    write_tables(Path(sys.argv[1]))
