"""A name server on loopback, for clusters that calls_kit.play starts with FILES."""

import struct

from . import sipkit as k

ADDRESS = "127.0.3.53"
FILES = {"/etc/resolv.conf": f"nameserver {ADDRESS}\n"}
A, SRV = 1, 33


def encode(name: str) -> bytes:
    return b"".join(bytes([len(label)]) + label.encode() for label in name.split(".")) + b"\0"


def target(name: str, port: int, priority: int = 0) -> bytes:
    """The data of an SRV record."""
    return struct.pack("!HHH", priority, 0, port) + encode(name)


def serve(records: dict[tuple[str, int], list[bytes]], broken: str = "", hangs: bool = False) -> None:
    """Answers in the background. The broken name gets SERVFAIL, or nothing if it hangs."""
    server, known = k.bound(ADDRESS, 53), {(encode(name), kind): data for (name, kind), data in records.items()}

    def answer() -> None:
        while True:
            query, source = server.recvfrom(1500)
            name = query[12 : query.index(b"\0", 12) + 1]
            question = query[12 : 16 + len(name)]
            kind, fails = int.from_bytes(question[-4:-2], "big"), name == encode(broken)
            answers = [struct.pack("!HHHIH", 0xC00C, kind, 1, 60, len(data)) + data for data in known.get((name, kind), [])]
            if not (fails and hangs):
                server.sendto(query[:2] + struct.pack("!HHHHH", 0x8582 if fails else 0x8580, 1, len(answers), 0, 0) + question + b"".join(answers), source)

    k.background(answer)
