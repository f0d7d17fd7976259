"""The scripted phones of phones_kit.py in front of the nodes of fence_kit.py, which have every address mode.

Needs root. This process moves into the phones' namespace, which has no route to anything else.
"""

import contextlib
import itertools
import json
import os
import threading
from collections.abc import Iterator

from . import fence_kit as k
from . import harness as h
from . import phones_kit as p
from . import sipkit
from .lan import sh

Call = tuple[sipkit.Dialog, sipkit.Dialog]


class Site(k.Site):
    def signal(self, host: str, number: int) -> None:
        for pid in sorted(set(map(int, sh("ip", "netns", "pids", self.prefix + host).split())) - {os.getpid()}, reverse=True):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def register(self, *places: tuple[str, str]) -> list[p.Phone]:
        """Gives a phone for each service address and transport."""
        phones = [p.Phone(f"10.97.0.{100 + n % k.PHONE_HOSTS}", str(100 + n), p.DOMAIN, *place) for n, place in enumerate(places)]
        specs = [{"extension": phone.user, "password": phone.password} for phone in phones]
        (self.folder / "office.yaml").write_text(json.dumps({"tenants": [{"name": "acme", "domain": p.DOMAIN, "phones": specs}]}))
        self.ask(self.nodes[0], "apply", self.folder / "office.yaml")
        for phone in phones:
            phone.register()
        return phones

    def holder(self, ip: str, ask: str = "") -> str:
        return next((name for name, n in self.status(ask).items() if n["alive"] and ip in (n["addresses"] or [])), "")


def call(caller: p.Phone, callee: p.Phone) -> Call:
    d = caller.towards(callee.user)
    return d, sipkit.connect(d, callee)


def silence(calls: list[Call], since: float) -> int:
    """The longest time without a packet from then until now, in ms."""
    ways = ([since, *listener.audio.heard(speaker.mouth, since), sipkit.now()] for ends in calls for speaker, listener in (ends, ends[::-1]))
    return round(1000 * max(b - a for times in ways for a, b in itertools.pairwise(times)))


@contextlib.contextmanager
def site(modes: dict[str, str], *, addresses: int = 1, settings: str = "lease: 160ms") -> Iterator[Site]:
    threading.excepthook = lambda e: None if isinstance(e.exc_value, OSError) else threading.__excepthook__(e)  # The network goes before the phones.
    with h.scratch() as folder:
        sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2", "-subj", f"/CN={p.DOMAIN}", "-keyout", folder / "key.pem", "-out", folder / "cert.pem")
        s = Site(folder, modes, addresses, settings + "\nsip: {tls_cert: cert.pem, tls_key: key.pem}")
        try:
            s.build()
            s.start()
            s.await_steady()
            p.enter(s.prefix + "phones")
            yield s
        finally:
            s.close()
