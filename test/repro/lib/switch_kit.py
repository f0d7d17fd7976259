"""What a real switch or path does to the nodes of dualstack_kit.py, and what it sees of them.

Needs root, as that kit does.
"""

import itertools
import json
import re
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from . import dualstack_kit as d
from . import fence_kit as k
from . import harness as h
from . import sipkit
from .lan import sh

TRANSPORTS = ("UDP", "TCP", "TLS")


def one_network(s: d.Net) -> None:
    """The nodes talk to each other on the phones' network."""
    for node, file in s.files.items():
        s.files[node] = json.loads(json.dumps(file).replace("10.98.0.", "10.97.1."))
        s.give_ipv4(node)


def as_in_the_manual(s: d.Net) -> None:
    """One network for everything, and two IPv4 addresses for each server."""
    one_network(s)
    for node in s.servers:
        s.files[node]["addresses"]["own"].append(s.four(node, 1))


def default_lease(s: d.Net) -> None:
    for file in s.files.values():
        del file["lease"]


class Bonds:
    """Gives each server two ports on the switch, of which one carries its frames. The kernel needs no bonding driver."""

    def __init__(self, s: d.Net) -> None:
        self.s, self.active = s, dict.fromkeys(s.servers, 0)
        spares = ", ".join(f'"{node}-port1"' for node in s.servers)
        self._nft(f"""table bridge bonds {{ set silent {{ type ifname; flags timeout; elements = {{ {spares} }}; }};
            chain arriving {{ type filter hook prerouting priority 0; iifname @silent drop; }};
            chain leaving {{ type filter hook postrouting priority 0; oifname @silent drop; }}; }}""")
        for node in s.servers:
            s.run("switch", f"ip link add name {node}-bond up type bridge mcast_snooping 0")
            s.run("switch", f"ip link set {node}1 master {node}-bond")
            for n in (0, 1):
                s.run("switch", f"ip link add name {node}-port{n} up master br1 type veth peer name {node}-card{n}")
                s.run("switch", f"ip link set {node}-card{n} up master {node}-bond")
                s.run("switch", f"bridge link set dev {node}-card{n} learning off isolated on")

    def _nft(self, commands: str) -> None:
        sh(*self.s.on("switch", "nft", commands))

    def fail_over(self, node: str, ms: int) -> None:
        """The server is silent and deaf for so long. The switch then learns its new port only from its next frame."""
        old, new = (f'"{node}-port{n}"' for n in (self.active[node], 1 - self.active[node]))
        self.active[node] = 1 - self.active[node]
        self._nft(f"delete element bridge bonds silent {{ {new} }}; add element bridge bonds silent {{ {new} timeout {ms}ms, {old} }}")


class Capture:
    """The lines of tcpdump for one of the switch's bridges."""

    def __init__(self, s: d.Net, bridge: str, *words: str) -> None:
        self.file = s.folder / f"capture-{bridge}.log"
        with self.file.open("w") as out:
            tcpdump = subprocess.Popen(s.on("switch", "tcpdump", "-i", bridge, "-l", "--immediate-mode", "-s", "128", "-tt", "-n", *words), stdout=out, stderr=subprocess.PIPE)
        assert tcpdump.stderr
        self.errors = tcpdump.stderr
        next(line for line in self.errors if b"listening on" in line)

    def text(self) -> str:
        return self.file.read_text()


class Arp(NamedTuple):
    at: float  # As time.time.
    node: str
    sender: str  # The IP address that the packet binds to the node.
    gratuitous: bool


class ArpCapture(Capture):
    """All ARP that the servers' ports send, their kernels' too."""

    def __init__(self, s: d.Net) -> None:
        super().__init__(s, "br1", "-e", "arp")
        self.nodes = {f"02:00:00:00:01:{s.number(node):02x}": node for node in s.servers}

    def packets(self, since: float = 0) -> list[Arp]:
        found = re.findall(r"^(\S+) (\S+) > .*?(?:who-has (\S+).* tell ([\d.]+)|Reply (\S+) is-at)", self.text(), re.M)
        return [Arp(float(at), self.nodes[mac], asker or answerer, bool(asked) and asked == asker)
                for at, mac, asked, asker, answerer in found if mac in self.nodes and float(at) >= since]

    def busiest_second(self, since: float) -> int:
        packets = self.packets(since)
        return max(sum(q.node == p.node and 0 <= q.at - p.at <= 1 for q in packets) for p in packets)

    def moves(self, ip: str, since: float) -> list[Arp]:
        """The packets that bind the address to another server than the one before."""
        return [b for a, b in itertools.pairwise(p for p in self.packets() if p.sender == ip) if a.node != b.node and b.at >= since]


def load(s: d.Net, calls: int) -> h.Meter:
    """Calls on UDP between all servers' addresses, until `finish`."""
    servers = ",".join(s.four(node) for node in s.servers)
    return h.Meter(s.on("phones", h.witness(), "-accounts", s.phones(2 * calls), "-local", s.host(s.four("a")), "-servers", servers,
                        "-calls", str(calls), "-settle", "1s", "-hold", "10m", "-rtp-port", "20000"))


def finish(meter: h.Meter) -> k.Heard:
    meter.process.terminate()
    return k.Heard([meter.report()])


def works(call: d.Call) -> bool:
    """Whether audio flows, and a re-INVITE of over one packet and a BYE both get through."""
    caller, callee = call
    try:
        flowing = min(sipkit.flows((caller.mouth, callee.audio), (callee.mouth, caller.audio))) >= sipkit.GOOD
        reinvited = callee.offer([("X-Padding", "x" * 2000)]).status == 200
        caller.hang_up()
        return flowing and reinvited and bool(sipkit.poll(lambda: callee.bye, 5))
    except sipkit.Failed:
        return False


def keeps_calls(s: d.Net, faults: Callable[[], object]) -> tuple[bool, str]:
    """Runs the faults under 60 calls on UDP, and a call from a to b on each transport and family. Each must go on, and get one record."""
    ways = [(transport, place) for transport in TRANSPORTS for place in (s.four, s.six)]
    phones = s.register(*((place(node), transport) for transport, place in ways for node in "ab"))
    meter = load(s, 60)
    calls = [d.call(*pair) for pair in zip(phones[::2], phones[1::2], strict=True)]
    time.sleep(2)
    since = d.now()
    faults()
    silence, heard = d.silence(calls, since), finish(meter)
    broken = [f"{transport} to {place('a')}" for (transport, place), call in zip(ways, calls, strict=True) if not works(call)]
    total = heard.calls + len(calls)

    def records() -> Counter[str]:
        return Counter(h.answered(s.ask(s.living(), "records", "--json")))

    s.until(lambda: len(records()) >= total, 10)
    counts, packets = records(), heard.reports[0]["packets"]
    held = heard.within(5000) and silence <= 5000 and not broken and heard.calls == 60 and len(counts) == counts.total() == total
    return held, (f"{heard}, {packets['lost']} of {packets['sent']} packets lost; on each transport {silence} ms, broken: {', '.join(broken) or 'none'}; "
                  f"{counts.total()} records of {total} calls; replaced: {' '.join(s.fences()) or 'nobody'}")


def drain_and_lose(s: d.Net) -> None:
    """Drains and restarts b, and then cuts the power of a."""
    s.ask("c", "drain", "b")
    s.restart("b")
    s.await_steady()
    time.sleep(3)
    s.power_off("a")
    time.sleep(5)
