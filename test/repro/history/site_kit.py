"""Adds to a farm what the load needs: a certificate, NAT, a router for hooks and BGP, a webhook, and an operator who keeps listing."""

import contextlib
import ctypes
import http.server
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from lib import fence_kit
from lib import harness as h
from lib import history_kit as kit
from lib.lan import sh

PRIVATE = [f"192.168.7.{n}" for n in range(1, 11)]
RECORDS = {"webhook_url": "http://127.0.0.1:8099/", "webhook_secret_file": "webhook-secret"}


class Layout(NamedTuple):
    addresses: int = 1  # Of each server.
    clocks: bool = False  # Each start of a node has an uptime and a time zone of its own.


PLAIN = Layout()


class Site(kit.Farm):
    def __init__(self, folder: Path, servers: int, separate: bool, mode: str, settings: h.Json, old: str, layout: Layout = PLAIN) -> None:
        super().__init__(folder, servers, separate=separate, mode=mode)
        self.layout, self.secrets = layout, list[tuple[str, str, str]]()
        self.settings, self.posts = settings, list[h.Json]()
        self.old, self.new, self.rolls = old, self.binary, 0
        for node in self.nodes:
            (folder / f"{node}.bin").symlink_to(Path(old or self.new).resolve())

    def on(self, host: str, *args: str | Path) -> list[str | Path]:
        """Each node has a build of its own."""
        if self.layout.clocks and "serve" in args:
            uptime = str(random.choice([-1, 1, 1000]) * random.randrange(int(time.monotonic())))
            args = ("env", f"TZ={random.choice(['Asia/Kolkata', 'America/Denver', 'UTC'])}", "unshare", "--time", "--boottime", uptime, "--monotonic", uptime, *args)
        return super().on(host, *(self.folder / f"{host}.bin" if word == self.binary else word for word in args))

    def roll(self) -> tuple[str, str]:
        """Installs the other build on the next node, and returns that node and the direction."""
        passes, turn = divmod(self.rolls, len(self.nodes))
        node, self.rolls = self.nodes[turn], self.rolls + 1
        (self.folder / f"{node}.bin").unlink()
        (self.folder / f"{node}.bin").symlink_to(Path(self.old if passes % 2 else self.new).resolve())
        return node, "back" if passes % 2 else "upgrade"

    def address(self, server: str, nth: int = 0) -> str:
        return f"{'203.0.113' if self.mode in ('hook', 'bgp') else '10.98.0'}.{self.servers.index(server) + 101 + 20 * nth}"

    def addresses(self) -> list[str]:
        return [self.address(server, nth) for nth in range(self.layout.addresses) for server in self.servers]

    def start(self, node: str) -> None:
        if not self.processes:
            self.furnish()
        if node not in self.processes:
            file = self.folder / f"{node}.yaml"
            config = json.loads(file.read_text()) | self.settings | {"secret_file": f"{node}.etc/secret"}
            (self.folder / f"{node}.etc").mkdir()
            shutil.copy(self.folder / "secret", self.folder / f"{node}.etc")
            if node in self.members:
                config["records"] = RECORDS
            threading.Thread(target=self.receive, args=[node], daemon=True).start()
            if node in self.servers:
                config["addresses"]["own"] = [self.address(node, nth) for nth in range(self.layout.addresses)]
                config["sip"] = {"tls_cert": "cert.pem", "tls_key": "key.pem", "tls_ca": "cert.pem"}
                config["addresses"] |= {"hook": {"hook": [str(self.folder / "hook"), self.prefix + "ends", node, self.endpoint(node)]},
                                        "bgp": {"bgp": {"as": 65001, "peer_as": 65000, "peers": [kit.PHONES]}}}.get(self.mode, {})
            file.write_text(json.dumps(config))
        super().start(node)

    def seat(self, node: str, member: bool) -> None:
        """Restarts a server in good order, as a member or as none."""
        file, self.members = self.folder / f"{node}.yaml", [n for n in self.members if n != node]
        config = {key: value for key, value in json.loads(file.read_text()).items() if key != "records"}
        config |= {"member": member, "members": [{"name": m, "endpoint": f"{self.endpoint(m)}:7400"} for m in self.members]} | ({"records": RECORDS} if member else {})
        file.write_text(json.dumps(config))
        self.members += [node] * member
        self.restart(node)

    def restart(self, node: str) -> None:
        self.processes[node].terminate()
        self.processes[node].wait()
        self.start(node)
        time.sleep(1)

    def readdress(self, server: str) -> str:
        """Gives a server one more address, of which no phone or carrier is told, or retires that."""
        file = self.folder / f"{server}.yaml"
        config = json.loads(file.read_text())
        own = config["addresses"]["own"] = sorted(set(config["addresses"]["own"]) ^ {self.address(server, -1)})
        file.write_text(json.dumps(config))
        self.restart(server)
        return "adds" if self.address(server, -1) in own else "retires"

    def change_secret(self) -> tuple[str, str]:
        """Takes the next step on the next node."""
        if not self.secrets:
            new = sh(self.binary, "secret", "new")
            self.secrets = [(step, node, new) for step in ("accept", "use", "retire") for node in self.nodes]
        step, node, new = self.secrets[0]
        done = subprocess.run(self.on(node, self.binary, "secret", step, "--config", self.folder / f"{node}.yaml"), input=new, capture_output=True, text=True, timeout=60)
        if done.returncode == 0:
            self.restart(self.secrets.pop(0)[1])
        return node, f"{step} {done.stderr if done.returncode else ''}"

    def furnish(self) -> None:
        sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=sip.test", "-days", "90",
           "-addext", f"subjectAltName=DNS:sip.test,IP:{kit.CARRIERS[2]}",
           "-keyout", self.folder / "key.pem", "-out", self.folder / "cert.pem")
        for name, text in (("webhook-secret", "sixteen-characters-or-more\n"), ("hook", fence_kit.HOOK)):
            (self.folder / name).write_text(text)
            (self.folder / name).chmod(0o700)
        for n, ip in enumerate(PRIVATE):
            self.run("ends", f"ip addr add {ip}/32 dev lo")
            self.run("ends", f"ip addr add 10.98.0.{180 + n}/24 dev eth0")
        # Each office's NAT draws a port for each destination, lets in only replies, and forgets UDP after 30 s.
        rules = " ".join(f"ip saddr {ip} snat to 10.98.0.{180 + n} fully-random;" for n, ip in enumerate(PRIVATE))
        sh(*self.on("ends", "nft", f"""table ip office {{ chain out {{ type nat hook postrouting priority 100; {rules} }};
            chain in {{ type filter hook input priority 0; ip daddr 10.98.0.180-10.98.0.189 ct state {{ new, invalid }} drop; }}; }}"""))
        self.run("ends", "sysctl -q net.netfilter.nf_conntrack_udp_timeout=30 net.netfilter.nf_conntrack_udp_timeout_stream=30")
        if self.mode in ("hook", "bgp"):  # An address without a route is lost on the way, as beyond a real router.
            self.run("ends", "ip neigh add 10.98.0.250 lladdr 02:00:00:00:00:01 dev eth0")
            self.run("ends", "ip route add 203.0.113.0/24 via 10.98.0.250")
        if self.mode == "bgp" and os.environ.get("HISTORY_ROUTER") == "frr":
            self.start_frr()
        elif self.mode == "bgp":
            peers = "".join(f"protocol bgp to_{node} from quick {{ neighbor {self.endpoint(node)} as 65001; }}\n" for node in self.servers)
            (self.folder / "bird.conf").write_text(fence_kit.BIRD.format(router=kit.PHONES) + peers)
            subprocess.Popen(self.on("ends", "bird", "-f", "-c", self.folder / "bird.conf", "-s", self.folder / "bird.ctl"), stderr=subprocess.DEVNULL)

    def start_frr(self) -> None:
        (folder := self.folder / "frr").mkdir()
        folder.chmod(0o777)
        peers = "".join(f" neighbor {self.endpoint(node)} remote-as 65001\n" for node in self.servers)
        (folder / "conf").write_text(f"router bgp 65000\n bgp router-id {kit.PHONES}\n no bgp ebgp-requires-policy\n timers bgp 1 3\n{peers}")
        for name, config in (("zebra", os.devnull), ("bgpd", folder / "conf")):
            subprocess.Popen(self.on("ends", f"/usr/lib/frr/{name}", "-f", config, "-i", folder / f"{name}.pid", "-z", folder / "zebra", "--vty_socket", folder, "-P", "0"),
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            kit.k.need((folder / "zebra").exists, 10, "FRR did not start")

    def receive(self, node: str) -> None:
        """Plain HTTP is allowed only on loopback, so each member has a receiver in its own namespace."""
        posts = self.posts

        class Receiver(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                with contextlib.suppress(ValueError, OSError):
                    posts.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                    self.wfile.write(b"HTTP/1.1 204 Stored\r\n\r\n")

        with open(f"/run/netns/{self.prefix}{node}") as host:
            ctypes.CDLL(None).setns(host.fileno(), kit.k.CLONE_NEWNET)
        http.server.ThreadingHTTPServer.request_queue_size = 128
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 8099), Receiver)
        server.handle_error = lambda *_: None  # type: ignore
        server.serve_forever()


class Watcher:
    """Lists calls and records at any node, whatever is going on. A listing that fails is left out."""

    def __init__(self, f: Site) -> None:
        self.site, self.listings, self.over = f, list[h.Json](), False
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        while not self.over:
            what, began = "records" if random.random() < 0.2 and len(self.site.posts) < 8000 else "calls", time.time()
            with contextlib.suppress(subprocess.CalledProcessError, ValueError):
                ids = [row["id" if what == "records" else "sip_call_id"] for row in self.site.rows(what, random.choice(self.site.nodes))]
                self.listings.append({"what": what, "from": began, "to": time.time(), "ids": ids})
            time.sleep(1)

    def stop(self) -> None:
        """Gives the webhook time for the last records."""
        self.over, count = True, -1
        while count != len(self.site.posts):
            count = len(self.site.posts)
            time.sleep(6)


@contextlib.contextmanager
def site(servers: int, separate: bool, mode: str, settings: h.Json, old: str = "", layout: Layout = PLAIN) -> Iterator[Site]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with h.scratch() as folder:
        f = Site(folder, servers, separate, mode, settings, old, layout)
        try:
            f.build()
            yield f
        finally:
            f.close()
