#!/usr/bin/env python3
"""check_books.py FOLDER holds the cluster's exports, archives, disks and logs after a run to its records and to what the ends saw."""

import csv
import gzip
import io
import json
import sqlite3
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from lib import harness as h
from lib import history_kit as kit

SECRETS = (b"k7Qz9x", b"trunk-secret", b"inline:", b"sixteen-characters-or-more")


def gather(f: kit.Farm, out: Path) -> None:
    """Kills every node, since a running member locks its archive."""
    ends = sorted(r["ended_at"] for r in f.rows("records"))
    middle = ends[len(ends) // 2]
    f.ask("backup", "--unencrypted", backup := f.folder / "backup")
    books = {"middle": middle, "lists": {node: f.rows("records", node) for node in f.nodes}, "csv": f.ask("records", "--csv"),
             "halves": [[json.loads(line)["id"] for line in f.ask("records", "--json", flag, middle).splitlines()] for flag in ("--until", "--since")]}
    text = gzip.decompress(backup.read_bytes()).decode()
    books["backup"] = [row for row in map(json.loads, text.splitlines()) if "sip_call_id" in row]
    books["secret_in_backup"] = (f.folder / "secret").read_text().strip() in text
    for node in f.nodes:
        f.kill(node)
    files = [*f.folder.glob("*.log"), *(path for member in f.members for path in (f.folder / member).rglob("*") if path.is_file())]
    books["leaks"] = {str(path.relative_to(f.folder)): secrets_in(path.read_bytes()) for path in files}
    books["archives"] = {}
    for member in f.members:
        with closing(sqlite3.connect(f.folder / member / "records.db")) as archive:
            books["archives"][member] = archive.execute("SELECT count(*) FROM records").fetchone()[0]
    (out / "books.json").write_text(json.dumps(books))


def secrets_in(data: bytes) -> list[str]:
    return [secret.decode() for secret in SECRETS if secret in data]


def cases(books: h.Json, records: list[h.Json]) -> Iterator[tuple[str, bool, object]]:
    """Each rule, whether it holds, and where."""
    def whole(rows: list[h.Json]) -> bool:
        return sorted(rows, key=lambda r: r["id"]) == sorted(records, key=lambda r: r["id"])

    for node, rows in books["lists"].items():
        yield "R9 every node gives the same records", whole(rows), node
    for member, count in books["archives"].items():
        yield "R8 each archive has as many records as are listed", count == len(records), (member, count, len(records))
    yield "O13 a backup has every record", whole(books["backup"]), len(books["backup"])
    yield "X22 a backup lacks the cluster's secret", not books["secret_in_backup"], ""
    for path, words in books["leaks"].items():
        yield "X21, X34 no disk or log has a password or an SDP's key line", not words, (path, words)
    before, after = map(Counter, books["halves"])
    sheet = Counter((row["id"], row["cause"]) for row in csv.DictReader(io.StringIO(books["csv"])))
    for r in records:
        early = datetime.fromisoformat(r["ended_at"]) < datetime.fromisoformat(books["middle"])
        yield "R11 a record is in one period, by its end", (before[r["id"]], after[r["id"]]) == (early, not early), r["id"]
        yield "R11 a record is one row of the CSV", sheet[r["id"], r["cause"]] == 1, r["id"]


if __name__ == "__main__":
    books, cluster = (json.loads((Path(sys.argv[1]) / name).read_text()) for name in ("books.json", "cluster.json"))
    results = list(cases(books, cluster["records"]))
    wrong = [f"NOT SO: {rule}: {where}" for rule, holds, where in results if not holds]
    print(f"books: {json.dumps(Counter(rule for rule, _, _ in results))}", *wrong[:20], sep="\n")
    sys.exit(1 if wrong else 0)
