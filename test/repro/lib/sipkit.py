"""Scripted phones and carriers: SIP over UDP, and RTP whose payload names its speaker.

Needs root, for a network namespace that has nothing but loopback. An endpoint answers what a real one would
(OPTIONS, re-INVITE, UPDATE, INFO, NOTIFY, PRACK, CANCEL, BYE) by itself; a script does the rest.
"""

import contextlib
import ctypes
import hashlib
import itertools
import json
import os
import re
import secrets
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple, NoReturn, TypeVar

from . import harness as h

T = TypeVar("T")
Address = tuple[str, int]
Headers = Sequence[tuple[str, str]]
CLONE_NEWNET = 0x40000000
COMPACT = {"v": "via", "f": "from", "t": "to", "i": "call-id", "m": "contact", "c": "content-type", "k": "supported", "o": "event", "y": "identity"}
SDP = ("Content-Type", "application/sdp")
ALLOW = ("Allow", "INVITE, ACK, CANCEL, BYE, OPTIONS, UPDATE, PRACK, INFO, NOTIFY")
PACKET_S = 0.02
now = time.monotonic


class Failed(Exception):
    """A step of a script did not happen. Its text is what was seen instead."""


def poll(look: Callable[[], T | None], seconds: float) -> T | None:
    deadline = now() + seconds
    while not (found := look()) and now() < deadline:
        time.sleep(0.005)
    return found


def need(look: Callable[[], T | None], seconds: float, otherwise: str) -> T:
    if not (found := poll(look, seconds)):
        raise Failed(otherwise)
    return found


def background(work: Callable[[], None]) -> None:
    threading.Thread(target=work, daemon=True).start()


def bound(ip: str, port: int = 0) -> socket.socket:
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.bind((ip, port))
    return s


def token() -> str:
    """Has no digits, so a search for a number never finds one."""
    return "".join(secrets.choice("abcdefghijkmnpqrstuvwyz") for _ in range(12))


def uri_of(value: str) -> str:
    return value.split("<")[1].split(">")[0] if "<" in value else value.split(";")[0]


def user_of(value: str) -> str:
    return uri_of(value).partition(":")[2].split("@")[0].split(";")[0]


def tag_of(value: str) -> str:
    return value.rpartition(">")[2].partition(";tag=")[2].split(";")[0]


@dataclass
class Message:
    first: str
    headers: Headers
    body: str = ""
    source: Address = ("", 0)
    at: float = field(default_factory=now)

    @classmethod
    def parse(cls, data: bytes, source: Address) -> "Message":
        head, _, body = data.decode("latin-1").partition("\r\n\r\n")
        first, *lines = re.sub(r"\r\n[ \t]+", " ", head).split("\r\n")
        return cls(first, [(name.strip(), value.strip()) for name, _, value in (line.partition(":") for line in lines)], body, source)

    def __str__(self) -> str:
        return "\r\n".join([self.first, *(f"{name}: {value}" for name, value in self.headers if name.lower() not in ("content-length", "l")),
                            f"Content-Length: {len(self.body)}", "", self.body])

    def all(self, name: str) -> list[str]:
        return [value for key, value in self.headers if COMPACT.get(key.lower(), key.lower()) == name.lower()]

    def __getitem__(self, name: str) -> str:
        return next(iter(self.all(name)), "")

    @property
    def status(self) -> int:
        """0 for a request."""
        return int(self.first.split()[1]) if self.first.startswith("SIP/") else 0

    @property
    def method(self) -> str:
        return self["CSeq"].split()[-1]

    @property
    def uri(self) -> str:
        return self.first.split()[1]

    @property
    def branch(self) -> str:
        return re.split("[;,]", self["Via"].partition("branch=")[2])[0]


def digest_fields(value: str) -> dict[str, str]:
    return {name.lower(): quoted or bare for name, quoted, bare in re.findall(r'(\w+)\s*=\s*(?:"([^"]*)"|([^,\s]+))', value)}


def digest(f: dict[str, str], password: str, method: str, body: str) -> str:
    """The response that goes with a credential's fields (RFC 7616 §3.4)."""
    algorithm, qop = f.get("algorithm", "MD5").lower(), f.get("qop", "")

    def hashed(*parts: str) -> str:
        return hashlib.new("sha256" if algorithm.startswith("sha-256") else "md5", ":".join(parts).encode("latin-1")).hexdigest()

    secret = hashed(f["username"], f["realm"], password)
    if algorithm.endswith("-sess"):
        secret = hashed(secret, f["nonce"], f.get("cnonce", ""))
    counted = [f.get("nc", ""), f.get("cnonce", ""), qop] if qop else []
    return hashed(secret, f["nonce"], *counted, hashed(method, f["uri"], *([hashed(body)] if qop == "auth-int" else [])))


class Audio:
    """One RTP port with a stream and a voice of its own. The voice is in the payload, so a relay may rewrite the header."""

    voices = itertools.cycle(range(1, 256))

    def __init__(self, ip: str) -> None:
        self.socket = bound(ip)
        self.address: Address = self.socket.getsockname()
        self.voice = bytes([next(self.voices)]) * 160
        self.ssrc, self.sequence = secrets.randbits(32), secrets.randbits(14)
        self.target: Address | None = None
        self.talking = False
        self.packets: list[tuple[float, bytes]] = []
        background(self._listen)
        background(self._talk)

    def _listen(self) -> None:
        while True:
            data = self.socket.recv(2048)
            self.packets.append((now(), data[-160:]))

    def _talk(self) -> None:
        start = now()
        for tick in itertools.count():
            time.sleep(max(0, start + tick * PACKET_S - now()))
            if self.talking and self.target:
                self.sequence += 1
                self.socket.sendto(struct.pack("!BBHII", 0x80, 0, self.sequence & 0xFFFF, tick * 160, self.ssrc) + self.voice, self.target)

    def talk(self, target: Address | None) -> None:
        self.target, self.talking = target, True

    def heard(self, speaker: "Audio", since: float = 0) -> list[float]:
        """When each of the speaker's packets came."""
        return [at for at, voice in list(self.packets) if at >= since and voice == speaker.voice]


def flows(*pairs: tuple[Audio, Audio], seconds: float = 1) -> list[int]:
    """Listens for a while, and gives for each (speaker, listener) the percentage of the packets that came."""
    start = now()
    time.sleep(seconds)
    return [min(100, round(100 * len(listener.heard(speaker, start)) * PACKET_S / (now() - start))) for speaker, listener in pairs]


GOOD = 80  # The percentage from which audio counts as flowing.


class Dialog:
    """One end of a call or of a subscription. `audio` is the port in its SDP, and `mouth` the one that it sends from."""

    def __init__(self, end: "Endpoint", call_id: str, local: str, remote: str, target: str, peer: Address) -> None:
        self.end, self.call_id, self.local, self.remote, self.target, self.peer = end, call_id, local, remote, target, peer
        self.cseq, self.routes = 0, list[str]()
        self.audio = self.mouth = Audio(end.ip)
        self.anchor: Address | None = None
        self.bye: Message | None = None
        self.ignores: set[str] = set()
        self.invite = Message("", [])
        end.dialogs[call_id, tag_of(local)] = self

    def sdp(self) -> str:
        ip, port = self.audio.address
        return "\r\n".join(["v=0", f"o=- {port} 1 IN IP4 {ip}", "s=-", f"c=IN IP4 {ip}", "t=0 0", f"m=audio {port} RTP/AVP 0", "a=rtpmap:0 PCMU/8000", "a=sendrecv", ""])

    def learn(self, m: Message) -> None:
        ip, port = re.search(r"^c=IN IP4 (\S+)", m.body, re.M), re.search(r"^m=audio (\d+)", m.body, re.M)
        if ip and port:
            self.anchor = self.mouth.target = (ip[1], int(port[1]))

    def talk(self) -> None:
        self.mouth.talk(self.anchor)

    def build(self, method: str, headers: Headers = (), body: str = "", cseq: int = 0) -> Message:
        self.cseq += not cseq
        return Message(f"{method} {self.target} SIP/2.0", [
            ("Via", f"SIP/2.0/UDP {self.end.sent_by};rport;branch=z9hG4bK{token()}"), ("Max-Forwards", "70"), *(("Route", r) for r in self.routes),
            ("From", self.local), ("To", self.remote), ("Call-ID", self.call_id), ("CSeq", f"{cseq or self.cseq} {method}"),
            ("Contact", self.end.contact), *headers], body)

    def request(self, method: str, headers: Headers = (), body: str = "") -> Message:
        """Sends a request, answers its challenges, and returns the final response."""
        proof: Headers = ()
        for _ in range(3):
            sent = self.build(method, [*headers, *proof], body)
            final = self.end.exchange(sent, self.peer, self.learn)
            if method == "INVITE" and final.status >= 300:
                same = [(name, value) for name, value in sent.headers if name in ("Via", "Max-Forwards", "Route", "From", "Call-ID")]
                self.end.acknowledge(final, Message(f"ACK {sent.uri} SIP/2.0", [*same, ("To", final["To"]), ("CSeq", f"{self.cseq} ACK")]))
            if final.status not in (401, 407):
                break
            proof = [self.end.credentials(sent, final)]
        if final.status < 300 and method in ("INVITE", "SUBSCRIBE") and not tag_of(self.remote):
            self.remote, self.target, self.routes = final["To"], uri_of(final["Contact"]) or self.target, final.all("Record-Route")[::-1]
        return final

    def offer(self, headers: Headers = (), *, ack: bool = True) -> Message:
        """Places the call, or re-INVITEs it."""
        final = self.request("INVITE", [ALLOW, SDP, *headers], self.sdp())
        if final.status < 300 and ack:
            self.end.acknowledge(final, self.build("ACK", cseq=int(final["CSeq"].split()[0])))
        return final

    def progress(self, *, reliable: bool = False) -> None:
        """Sends 183 with SDP."""
        sure = [("Require", "100rel"), ("RSeq", "1")] if reliable else []
        sent = self.end.respond(self.invite, 183, [SDP, *sure], self.sdp(), self.local)
        if reliable:
            self.end.repeat(sent, self.invite.source, lambda: self.got("PRACK"), 4, "no PRACK")

    def answer(self, *, sdp: bool = True) -> None:
        sent = self.end.respond(self.invite, 200, [ALLOW, SDP] if sdp else [ALLOW], self.sdp() if sdp else "", self.local)
        background(lambda: self._await_ack(sent))

    def _await_ack(self, sent: Message) -> None:
        with contextlib.suppress(Failed):
            self.end.repeat(sent, self.invite.source, lambda: self.got("ACK") or self.got("BYE"), 32, "no ACK")

    def got(self, method: str) -> list[Message]:
        return [m for m in self.end.requests(method) if (m["Call-ID"], tag_of(m["To"])) == (self.call_id, tag_of(self.local))]

    def hang_up(self) -> None:
        self.mouth.talking = False
        if not self.bye:
            self.request("BYE")


class Endpoint:
    """A SIP port. It takes no notice of the methods in its `ignores`, nor within a dialog of those in the dialog's."""

    def __init__(self, ip: str, user: str, password: str, server: Address) -> None:
        self.ip, self.user, self.password, self.server = ip, user, password, server
        self.ignores: set[str] = set()
        self.inbox: list[Message] = []
        self.lost: list[Message] = []  # What came to a port that it has left.
        self.dialogs: dict[tuple[str, str], Dialog] = {}
        self.calls: list[Dialog] = []  # Incoming, and not yet taken by a script.
        self.replies: dict[tuple[str, str], Message | None] = {}  # What a copy of each message gets.
        self.rebind()
        self.sent_by = f"{ip}:{self.socket.getsockname()[1]}"

    @property
    def contact(self) -> str:
        return f"<sip:{self.user}@{self.sent_by}>"

    def rebind(self) -> None:
        """Moves to a new port, as when a NAT forgets its mapping. Via and Contact stay as they were."""
        mine = self.socket = bound(self.ip)
        background(lambda: self._listen(mine))

    def _listen(self, mine: socket.socket) -> None:
        while True:
            m = Message.parse(*mine.recvfrom(65535))
            if not m["CSeq"]:
                continue
            if mine is not self.socket:
                self.lost.append(m)
                continue
            self._take(m)

    def _take(self, m: Message) -> None:
        self._log("<-", m)
        key = (m.branch, m.method)
        if key in self.replies and not 0 < m.status < 200:
            if reply := self.replies[key]:
                self.send(reply, m.source)
            return
        if not m.status:
            self.replies[key] = None
            if m.method not in self.ignores:
                self.serve(m)
        self.inbox.append(m)

    def _log(self, way: str, m: Message) -> None:
        if "SIPKIT_LOG" in os.environ:
            print(f"{now():.3f} {self.sent_by} {way} {m}", flush=True)

    def send(self, m: Message, to: Address) -> None:
        self._log("->", m)
        self.socket.sendto(str(m).encode("latin-1"), to)

    def acknowledge(self, final: Message, ack: Message) -> None:
        self.replies[final.branch, "INVITE"] = ack
        self.send(ack, final.source)

    def repeat(self, sent: Message, to: Address, look: Callable[[], T | None], seconds: float, otherwise: str) -> T:
        deadline, wait = now() + seconds, 0.5
        while not (found := poll(look, min(wait, deadline - now()))):
            if now() >= deadline:
                raise Failed(otherwise)
            self.send(sent, to)
            wait = min(2 * wait, 4)
        return found

    def exchange(self, sent: Message, to: Address, each: Callable[[Message], None]) -> Message:
        start = len(self.inbox)

        def final() -> Message | None:
            responses = [m for m in self.inbox[start:] if m.status and m.branch == sent.branch]
            for m in responses:
                each(m)
            return next((m for m in responses if m.status >= 200), None)

        self.send(sent, to)
        return self.repeat(sent, to, final, 10, f"no answer to {sent.method}")

    def credentials(self, sent: Message, challenge: Message) -> tuple[str, str]:
        asked, given = ("WWW-Authenticate", "Authorization") if challenge.status == 401 else ("Proxy-Authenticate", "Proxy-Authorization")
        offer = digest_fields(challenge[asked])
        f = {"username": self.user, "uri": sent.uri, **{name: offer[name] for name in ("realm", "nonce", "opaque", "algorithm") if name in offer}}
        if "qop" in offer:
            f |= {"qop": "auth", "nc": "00000001", "cnonce": token()}
        f["response"] = digest(f, self.password, sent.method, sent.body)
        return given, "Digest " + ", ".join(f"{name}={value}" if name in ("qop", "nc", "algorithm") else f'{name}="{value}"' for name, value in f.items())

    def respond(self, m: Message, status: int, headers: Headers = (), body: str = "", to: str = "") -> Message:
        to = to or (m["To"] if tag_of(m["To"]) or status == 100 else f"{m['To']};tag={token()}")
        copied = [(name, value) for name in ("Via", "Record-Route", "From", "Call-ID", "CSeq") for value in m.all(name)]
        contact = [("Contact", self.contact)] if m.method in ("INVITE", "UPDATE", "NOTIFY") and 100 < status < 300 else []
        reason = "Progress" if status < 200 else "OK" if status < 300 else "Refused"
        reply = self.replies[m.branch, m.method] = Message(f"SIP/2.0 {status} {reason}", [*copied, ("To", to), *contact, *headers], body)
        self.send(reply, m.source)
        return reply

    def fork(self, invite: Message) -> Dialog:
        """Gives an incoming call a dialog, or one more."""
        d = Dialog(self, invite["Call-ID"], f"{invite['To']};tag={token()}", invite["From"], uri_of(invite["Contact"]), invite.source)
        d.invite, d.routes = invite, invite.all("Record-Route")
        d.learn(invite)
        return d

    def serve(self, m: Message) -> None:
        d = self.dialogs.get((m["Call-ID"], tag_of(m["To"])))
        if d and m.method in d.ignores:
            return
        if m.method == "ACK":
            if d:
                d.learn(m)
        elif m.method == "CANCEL":
            self.respond(m, 200)
            ringing = self.replies.get((m.branch, "INVITE"))
            if ringing and ringing.status < 200:
                self.respond(next(i for i in self.requests("INVITE") if i.branch == m.branch), 487)
        elif not tag_of(m["To"]):
            self.respond(m, 100 if m.method == "INVITE" else 200)
            if m.method == "INVITE":
                self.calls.append(self.fork(m))
        elif not d or d.bye:
            self.respond(m, 481)
        elif m.method == "INVITE" or m.method == "UPDATE" and m.body:
            d.learn(m)
            self.respond(m, 200, [SDP], d.sdp())
        else:
            self.respond(m, 200)
            if m.method == "BYE":
                d.bye, d.mouth.talking = m, False

    def requests(self, method: str) -> list[Message]:
        return [m for m in list(self.inbox) if not m.status and m.method == method]

    def dialog(self, local: str, target: str) -> Dialog:
        return Dialog(self, token(), f"{local};tag={token()}", f"<{target}>", target, self.server)


class Phone(Endpoint):
    def __init__(self, ip: str, extension: str, domain: str, server: Address) -> None:
        super().__init__(ip, extension, token(), server)
        self.domain, self.aor = domain, f"<sip:{extension}@{domain}>"
        self.binding = self.dialog(self.aor, f"sip:{domain}")
        self.binding.remote = self.aor

    def register(self) -> None:
        if (status := self.binding.request("REGISTER", [("Expires", "600")]).status) != 200:
            raise Failed(f"REGISTER got {status}")

    def towards(self, number: str) -> Dialog:
        return self.dialog(self.aor, f"sip:{number}@{self.domain}")


class Carrier(Endpoint):
    """With `challenge` set, such as {"qop": "auth"}, it wants a digest for REGISTER and for each new call."""

    def __init__(self, ip: str, server: Address) -> None:
        self.challenge: dict[str, str] = {}
        self.nonces: set[str] = set()
        self.registered = False
        super().__init__(ip, "carrier", token(), server)

    def towards(self, number: str, caller: str) -> Dialog:
        return self.dialog(f"<sip:{caller}@{self.ip}>", f"sip:{number}@{self.server[0]}")

    def serve(self, m: Message) -> None:
        if self.challenge and m.method in ("REGISTER", "INVITE") and not tag_of(m["To"]) and not self._admits(m):
            return
        if m.method == "REGISTER":
            self.respond(m, 200, [("Contact", f"<{uri_of(m['Contact'])}>;expires=600")])
            self.registered = True
        else:
            super().serve(m)

    def _admits(self, m: Message) -> bool:
        f, algorithm = digest_fields(m["Authorization"]), self.challenge.get("algorithm", "MD5")
        if f.get("nonce") not in self.nonces:
            self.nonces.add(nonce := token())
            self.respond(m, 401, [("WWW-Authenticate", f'Digest realm="carrier.test", nonce="{nonce}", algorithm={algorithm}, qop="{self.challenge["qop"]}"')])
            return False
        expected = f | {"username": self.user, "realm": "carrier.test", "algorithm": algorithm, "qop": self.challenge["qop"]}
        if not (right := f.get("response") == digest(expected, self.password, m.method, m.body)):
            self.respond(m, 403)
        return right


class Attempt:
    """A call on its way from one endpoint to another."""

    def __init__(self, caller: Dialog, to: Endpoint, headers: Headers = (), *, ack: bool = True) -> None:
        self.caller, self.to = caller, to
        self.final: Message | None = None
        background(lambda: self._place(headers, ack))

    def _place(self, headers: Headers, ack: bool) -> None:
        with contextlib.suppress(Failed):
            self.final = self.caller.offer(headers, ack=ack)

    def arrives(self) -> Dialog:
        need(lambda: self.to.calls or self.final, 10, "never rang")
        if self.final and not self.to.calls:
            raise Failed(str(self.final.status))
        return self.to.calls.pop(0)

    def answered(self) -> Message:
        final = need(lambda: self.final, 10, "no final response")
        if final.status != 200:
            raise Failed(str(final.status))
        return final


def connect(caller: Dialog, to: Endpoint, headers: Headers = (), *, talk: bool = True) -> Dialog:
    """Sets up an ordinary call, and returns the callee's end. With `talk`, both ends have heard each other."""
    attempt = Attempt(caller, to, headers)
    callee = attempt.arrives()
    callee.answer()
    attempt.answered()
    if talk:
        converse(caller, callee)
    return callee


def converse(a: Dialog, b: Dialog) -> None:
    a.talk()
    b.talk()
    need(lambda: a.audio.heard(b.mouth) and b.audio.heard(a.mouth), 3, "no audio both ways")


class Line:
    """A phone, the public `number` that rings it, and a carrier of its own that `outside` is routed to."""

    def __init__(self, n: int, tenant: str, server: Address) -> None:
        self.tenant, self.trunk, self.number, self.outside = tenant, f"trunk{n}", f"+1202555{150 + n:04}", f"+1303555{150 + n:04}"
        self.phone, self.carrier = Phone(f"127.0.1.{n}", str(100 + n), f"{tenant}.test", server), Carrier(f"127.0.2.{n}", server)
        self.phone_spec: h.Json = {"extension": self.phone.user, "password": self.phone.password}
        self.trunk_spec: h.Json = {"name": self.trunk, "host": self.carrier.sent_by}

    def outbound(self) -> Dialog:
        return self.phone.towards(self.outside)

    def inbound(self) -> Dialog:
        return self.carrier.towards(self.number, self.outside)


class Office:
    """Add lines and change their specs or the `plan`; then `open` provisions them and registers the phones."""

    CALLER_ID = "+12025550100"

    def __init__(self, cluster: h.Cluster) -> None:
        self.cluster, self.lines = cluster, list[Line]()
        ip, port = cluster.servers()[0]["sip"][0].split(":")
        self.server = (ip, int(port))
        self.tenants: dict[str, h.Json] = {"acme": {"caller_id": self.CALLER_ID}}
        self.plan: h.Json = {"routes": [], "emergency": []}

    def line(self, tenant: str = "acme") -> Line:
        self.lines.append(Line(len(self.lines) + 1, tenant, self.server))
        return self.lines[-1]

    def open(self) -> None:
        def tenant(name: str) -> h.Json:
            mine = [line for line in self.lines if line.tenant == name]
            numbers = [{"number": line.number, "destination": line.phone.user} for line in mine]
            return {"name": name, "domain": f"{name}.test", "phones": [line.phone_spec for line in mine], "numbers": numbers} | self.tenants[name]

        routes = [{"prefix": line.outside, "trunks": [line.trunk]} for line in self.lines] + self.plan["routes"]
        file = self.cluster.folder / "office.yaml"
        file.write_text(json.dumps(self.plan | {"tenants": [tenant(name) for name in self.tenants], "trunks": [line.trunk_spec for line in self.lines], "routes": routes}))
        self.cluster.ask("apply", file)
        for line in self.lines:
            line.phone.register()
        time.sleep(1)  # Each trunk gets its owner.

    def record(self, caller: Dialog, seconds: float = 8) -> h.Json:
        def look() -> h.Json | None:
            time.sleep(0.3)
            return next((r for r in map(json.loads, self.cluster.ask("records", "--json").splitlines()) if r["sip_call_id"] == caller.call_id), None)

        return need(look, seconds, "no record")


@contextlib.contextmanager
def office(*flags: str) -> Iterator[Office]:
    """A cluster in a network namespace of this process's own, as under `unshare -n`."""
    os.environ["STAYLINE"] = h.product()  # A build may need the network.
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        h.fall_short("cannot make a network namespace: run as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with h.cluster(*flags) as cluster:
        try:
            yield Office(cluster)
        except Failed as failure:
            h.fall_short(f"set-up failed: {failure}")


class Outcome(NamedTuple):
    right: bool
    seen: str


def outcome(script: Callable[[], Outcome]) -> Outcome:
    try:
        return script()
    except Failed as failure:
        return Outcome(False, str(failure))


def together(scripts: dict[str, Callable[[], Outcome]]) -> dict[str, Outcome]:
    with ThreadPoolExecutor(len(scripts)) as pool:
        return dict(zip(scripts, pool.map(outcome, scripts.values()), strict=True))


def judge(outcomes: dict[str, Outcome]) -> NoReturn:
    """Prints a line for each variant, and last the figure, which tells only of those that went wrong."""
    for name, o in outcomes.items():
        print(f"{'right' if o.right else 'WRONG'} {name}: {o.seen}")
    figure = f"{sum(o.right for o in outcomes.values())} of {len(outcomes)} right"
    h.judge(figure, {f"{name} ({o.seen})": o.right for name, o in outcomes.items()})
