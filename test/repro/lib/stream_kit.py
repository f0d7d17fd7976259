"""Carriers and other SIP servers on TCP or TLS, in front of the production nodes of phones_kit.py."""

import contextlib
import os
import re
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from . import harness as h
from . import phones_kit as p
from . import sipkit as k
from .lan import service_address, sh

OUTSIDE = "+13035550100"


class Server(k.Carrier):
    """Listens, answers on a request's own connection, and connects to an address that it has no connection with."""

    def __init__(self, site: p.Site, node: str, transport: str = "TCP") -> None:
        self.transport, self.lock, self.written = transport, threading.Lock(), set[str]()
        self.connections: dict[k.Address, socket.socket] = {}
        self.accepted: list[k.Address] = []
        self.failures: list[str] = []
        super().__init__(site.ip(), (service_address(node), 5061 if transport == "TLS" else 5060))

    @property
    def contact(self) -> str:
        return f"<sip:{self.user}@{self.sent_by};transport={self.transport.lower()}>"

    def trunk(self, name: str = "main", **settings: object) -> h.Json:
        return {"name": name, "host": self.sent_by, "transport": self.transport.lower(), **settings}

    def rebind(self) -> None:
        self.socket = socket.create_server((self.ip, 5061 if self.transport == "TLS" else 5060))
        k.background(self._accept)

    def _accept(self) -> None:
        while True:
            conn, source = self.socket.accept()
            self.accepted.append(source)
            k.background(partial(self._serve, conn, source))

    def _serve(self, conn: socket.socket, source: k.Address) -> None:
        if self.transport == "TLS":
            context, folder = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), Path(os.environ["SSL_CERT_FILE"]).parent
            context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
            conn = context.wrap_socket(conn, server_side=True)
        self._begin(conn, source)

    def _begin(self, conn: socket.socket, peer: k.Address) -> None:
        conn.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        conn.setblocking(False)
        self.connections[peer] = conn
        k.background(partial(self._read, conn, peer))

    def _connect(self, to: k.Address) -> None:
        conn = socket.create_connection(to, 15, (self.ip, 0))
        if self.transport == "TLS":
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            conn = context.wrap_socket(conn)
        self._begin(conn, to)

    def _read(self, conn: socket.socket, peer: k.Address) -> None:
        p.read_stream(conn, self.lock, peer, self._take)
        if self.connections.get(peer) is conn:
            del self.connections[peer]

    def close_connections(self) -> None:
        """As a server does with those that have been idle."""
        with self.lock:
            for peer in list(self.connections):
                with contextlib.suppress(OSError):
                    self.connections.pop(peer).shutdown(socket.SHUT_RDWR)

    def send(self, m: k.Message, to: k.Address) -> None:
        text = str(m)
        if not m.status:
            if text in self.written and m.method != "ACK":
                return
            self.written.add(text)
        self._log("->", m)
        try:
            if to not in self.connections:
                self._connect(to)
            with self.lock:
                self.connections[to].sendall(text.replace("Via: SIP/2.0/UDP", f"Via: SIP/2.0/{self.transport}").encode("latin-1"))
        except (OSError, KeyError) as failure:
            self.failures.append(f"{to[0]}:{to[1]}: {failure}")


def address_in(contact: str) -> k.Address:
    ip, port = re.findall(r"([\d.]+):(\d+)", contact)[0]
    return ip, int(port)


def drop(rule: str) -> None:
    """Has the phones' and carriers' side drop the packets that match, as they come in and as they go out."""
    chains = " ".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rule} drop; }};" for hook in ("input", "output"))
    sh("nft", f"table ip lost {{ {chains} }}")


def state_of_trunk(site: p.Site) -> str:
    return " ".join(line for line in map(" ".join, map(str.split, site.hosts.ask("b", "status").splitlines())) if line.startswith("main"))


@contextlib.contextmanager
def site(mode: str = "arp") -> Iterator[p.Site]:
    """Its nodes trust the certificate of every Server."""
    os.environ["STAYLINE"] = h.product()
    with h.scratch() as folder:
        names = ",".join(f"IP:10.98.0.{n}" for n in range(101, 120))
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=carrier", "-addext", f"subjectAltName={names}",
                        "-keyout", folder / "key.pem", "-out", folder / "cert.pem"], capture_output=True, check=True)
        os.environ["SSL_CERT_FILE"] = str(folder / "cert.pem")
        with p.site("lease: 250ms", mode=mode) as made:  # A busy machine must not cause takeovers of its own.
            yield made
