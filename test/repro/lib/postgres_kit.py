"""Production nodes that send their call records to a real PostgreSQL, which runs on the phones' host. Needs root."""

import contextlib
import datetime as dt
import gzip
import json
import secrets
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

from . import harness as h
from . import host
from .lan import NODES, PHONES, sh
from .operator_kit import need, within

AS_NOBODY = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")


def record(days_ago: float = 0.01, tenant: str = "acme") -> h.Json:
    began = dt.datetime.now(dt.UTC) - dt.timedelta(days=days_ago)
    return {"id": secrets.token_hex(12), "sip_call_id": secrets.token_hex(8), "tenant": tenant, "from": "101", "to": "102",
            "started_at": began.isoformat(), "answered_at": began.isoformat(), "ended_at": (began + dt.timedelta(seconds=60)).isoformat(),
            "billable_ms": 60000, "direction": "internal", "cause": "completed", "legs": [], "owners": []}


def backup_of(file: Path, records: list[h.Json]) -> Path:
    head = {"stayline_backup": 1, "cluster": "earlier", "complete_until": "2020-01-01T00:00:00Z", "provisioning": {}}
    file.write_bytes(gzip.compress("".join(json.dumps(line) + "\n" for line in (head, *records)).encode()))
    return file


class Billing:
    """The database has the default settings."""

    def __init__(self, hosts: host.Hosts) -> None:
        self.hosts, self.data, self.added = hosts, hosts.folder / "postgres", 0
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        sh(*AS_NOBODY, self.programs / "initdb", "--no-sync", "-U", "billing", "-A", "trust", "-E", "UTF8", self.data)
        with (self.data / "pg_hba.conf").open("a") as rules:
            rules.write("host all all 10.98.0.0/24 trust\n")

    def control(self, *words: str | Path) -> None:
        sh(*self.hosts.on("phones", *AS_NOBODY, self.programs / "pg_ctl", "-D", self.data, "-l", self.data / "log", *words))

    def start(self) -> None:
        self.control("-o", f"-h {PHONES} -k {self.data}", "start")

    def psql(self) -> list[str | Path]:
        return [self.programs / "psql", "-XAtq", "-h", self.data, "-U", "billing", "postgres"]

    def sql(self, text: str) -> str:
        return subprocess.run([*self.psql(), "-c", text], capture_output=True, text=True, check=False).stdout.strip()

    def rows(self) -> int:
        return int(self.sql("SELECT count(*) FROM stayline_records") or 0)

    def add(self, count: int, via: str = "a") -> None:
        """Gives the cluster further records."""
        self.hosts.ask(via, "restore", "--records-only", backup_of(self.hosts.folder / "more.backup", [record() for _ in range(count)]))
        self.added += count

    def sender(self) -> str:
        address = self.sql("SELECT client_addr FROM pg_stat_activity WHERE client_addr IS NOT NULL ORDER BY query_start DESC LIMIT 1")
        return next(node for node in NODES if self.hosts.endpoint(node) == address)


@contextlib.contextmanager
def cluster() -> Iterator[tuple[host.Hosts, Billing]]:
    """The first ten records have arrived."""
    with h.scratch() as folder:
        hosts = host.Hosts(h.product(), folder)
        try:
            hosts.build()
            billing = Billing(hosts)
            billing.start()
            try:
                (url := folder / "postgres-url").write_text(f"postgres://billing@{PHONES}/postgres?sslmode=disable\n")
                url.chmod(0o600)
                hosts.start("lease: 500ms\nrecords: {postgres_url_file: postgres-url}")
                threading.Thread(target=hosts.supervise, daemon=True).start()
                billing.add(10)
                need(within(20, lambda: billing.rows() == 10), "the first records did not arrive")
                yield hosts, billing
            finally:
                with contextlib.suppress(subprocess.CalledProcessError):
                    billing.control("-m", "immediate", "stop")
        finally:
            hosts.close()
