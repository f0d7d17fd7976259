#!/usr/bin/env python3
"""operators.py PLAN changes and reads the cluster through every node's API, tries each change by SIP, and prints what happened, until its input closes."""

import contextlib
import itertools
import json
import random
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from lib import api_kit
from lib import harness as h
from lib import history_kit as kit
from lib import sipkit as k

plan = json.loads(sys.argv[1])
NODES: dict[str, str] = plan["nodes"]
ADDRESSES = [(ip, 5060) for ip in plan["addresses"]]
TROUBLE = (OSError, ValueError, api_kit.http.client.HTTPException)
over, printing = threading.Event(), threading.Lock()


class Mute:
    """Stands in for audio, which these calls do without."""

    def __init__(self, ip: str) -> None:
        self.address, self.target, self.talking = (ip, 9000), None, False


k.Audio = Mute  # type: ignore


def note(what: str, since: float, **facts: Any) -> None:
    with printing:
        print(json.dumps({"what": what, "from": since, "to": time.time(), **facts}), flush=True)


def ask(method: str, path: str, body: Any = None, node: str = "", token: str = "", key: str = "", seconds: float = 4) -> tuple[int, Any, str]:
    """The status is 0 if there was no answer."""
    node = node or random.choice(list(NODES))
    connection = api_kit.http.client.HTTPSConnection(NODES[node], 7406, context=api_kit.TLS, timeout=1)
    try:
        connection.connect()
        connection.sock.settimeout(seconds)
        connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token or plan['token']}", "Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {}))
        response = connection.getresponse()
        text = response.read().decode()
        return response.status, json.loads(text) if text.startswith("{") else text, node
    except TROUBLE:
        return 0, None, node
    finally:
        connection.close()


def insist(method: str, path: str, body: Any = None) -> tuple[int, Any, str]:
    key = k.token()
    while (answer := ask(method, path, body, key=key))[0] in (0, 429, 502, 503, 504):
        time.sleep(0.1)
    return answer


def pages(path: str, token: str = "") -> list[h.Json] | None:
    items, cursor = [], ""
    while True:
        status, page, _ = ask("GET", path + cursor, token=token)
        if status != 200:
            return None
        items += page["items"]
        if not page.get("next"):
            return items
        cursor = "&cursor=" + page["next"]


def every(seconds: float, work: Callable[[int], None]) -> threading.Thread:
    def run() -> None:
        for n in itertools.count(1):
            if over.wait(random.uniform(0, 2 * seconds)):
                return
            work(n)

    (thread := threading.Thread(target=run, daemon=True)).start()
    return thread


def patch(field: str, n: int) -> None:
    since, value = time.time(), f"https://v.test/{n}"
    status, _, node = ask("PATCH", "/v1/tenants/ops/phones/100", {field: value})
    note("patch", since, field=field, value=value, status=status, node=node)


def look(_: int) -> None:
    since = time.time()
    status, body, node = ask("GET", "/v1/phones?tenant=ops&limit=500")
    phones = {p["extension"]: p for p in body["items"]} if status == 200 else {}
    note("look", since, status=status, node=node, phone=phones.get("100"), batch=sorted({p.get("name", "0") for e, p in phones.items() if e >= "300"}))


def batch(n: int) -> None:
    since, wrong = time.time(), n % 5 == 0
    rows = [{"tenant": "ops", "domain": "ops.test", "extension": str(300 + i), "name": str(n)} for i in range(30)]
    status, body, _ = insist("POST", "/v1/changes", {"phones": rows, "numbers": [{"tenant": "ops", "number": "+19930009999", "destination": "77"}] if wrong else []})
    note("batch", since, n=n, wrong=wrong, status=status, body=body if status != 200 else {"version": body["version"], "updated": body["updated"]})


def tokens(n: int) -> None:
    since = time.time()
    status, issued, _ = insist("POST", "/v1/tokens", {"name": f"k{n}", "tenant": "t1", "read_only": True})
    if status >= 300:
        return note("token", since, step="create", status=status)
    for step in ("new", "write", "other", "revoked"):
        if step == "revoked":
            insist("DELETE", f"/v1/tokens/k{n}")
            time.sleep(1)
        for node in random.sample(list(NODES), 2):
            since, path = time.time(), {"write": "/v1/tenants/t1/phones/101", "other": "/v1/status"}.get(step) or random.choice(["/v1/calls", "/v1/records", "/v1/registrations", "/v1/phones", "/v1/token"])
            status, body, _ = ask("DELETE" if step == "write" else "GET", path, node=node, token=issued["token"], seconds=1.5)
            note("token", since, step=step, status=status, node=node, path=path, tenants=sorted({i["tenant"] for i in body.get("items", [])}) if status == 200 else [])


def lists(n: int) -> None:
    since = time.time()
    if n % 3 == 0 and (items := pages("/v1/registrations?limit=700")) is not None:
        note("registrations", since, phones=[f"{i['extension']}@{i['tenant']}.test" for i in items])
    elif n % 3 == 1 and (answer := ask("GET", "/v1/records/complete"))[0] == 200 and (items := pages(f"/v1/records?limit=2000&until={answer[1]['complete_until']}")) is not None:
        note("complete", since, until=answer[1]["complete_until"], ids=[i["id"] for i in items])
    elif n % 3 == 2 and (answer := ask("GET", "/v1/status"))[0] == 200:
        note("status", since, node=answer[2], status=answer[1])


def ready(_: int) -> None:
    since = time.time()
    status, _, node = ask("GET", "/readyz", seconds=0.5)
    note("ready", since, status=status, node=node)


def hang_up(_: int) -> None:
    since = time.time()
    status, body, _ = ask("GET", "/v1/calls?all=true")
    if status == 200:
        note("calls", since, calls=[[c["id"], c["epoch"], c["owner"]] for c in body["items"]])
    if status == 200 and (calls := [c for c in body["items"] if c["tenant"].startswith("t")]) and random.random() < plan["hang_ups"]:
        call, since = random.choice(calls), time.time()
        status, _, node = ask("DELETE", f"/v1/calls/{call['id']}", seconds=12)
        note("hangup", since, call=call, status=status, node=node)


def follow() -> None:
    position = ""
    while True:
        since, node = time.time(), random.choice(list(NODES))
        with contextlib.suppress(*TROUBLE), api_kit.Api(NODES[node], plan["token"]).open("GET", "/v1/history" + position, seconds=3) as stream:
            for line in stream if stream.status == 200 else []:
                note("event", since, node=node, event=(event := json.loads(line)))
                if "revision" in event and not event.get("partial"):
                    position = f"?from={event['revision'] + 1}&sequence={event['sequence']}"
                if time.time() > since + 10:
                    break
        time.sleep(0.2)


class Refuser(k.Phone):
    def serve(self, m: k.Message) -> None:
        if m.method == "INVITE":
            self.replies[m.branch, m.method] = self.respond(m, 486)
        else:
            super().serve(m)


class Answerer(k.Carrier):
    def rebind(self) -> None:
        mine = self.socket = k.bound(self.ip, 5060)
        k.background(lambda: self._listen(mine))

    def serve(self, m: k.Message) -> None:
        super().serve(m)
        while self.calls:
            answered[k.user_of(self.calls[0].invite.uri)] = (self.calls[0], time.time())
            self.calls.pop(0).answer()


answered: dict[str, tuple[k.Dialog, float]] = {}
carrier = Answerer(kit.CARRIERS[4], ADDRESSES[0])
devices = [Refuser(kit.CARRIERS[5], "", "ops.test", ADDRESSES[0]) for _ in range(2)]
passwords: dict[str, str] = {}


def final(step: Callable[[], k.Message]) -> int:
    try:
        return step().status
    except k.Failed:
        return 0


def new_password(n: int) -> None:
    """Two devices take turns at an extension."""
    extension = str(200 + n // 4 % 40)
    old, new = devices[n % 2], devices[1 - n % 2]
    former, password = passwords.get(extension), k.token()
    status = insist("POST", "/v1/changes", {"phones": [{"tenant": "ops", "domain": "ops.test", "extension": extension, "password": password}]})[0]
    passwords[extension] = password

    def register(step: str, device: k.Phone, secret: str) -> int:
        since, device.user, device.password, device.server = time.time(), extension, secret, random.choice(ADDRESSES)
        d = device.dialog(f"<sip:{extension}@ops.test>", "sip:ops.test")
        d.remote = f"<sip:{extension}@ops.test>"
        note(step, since, status=(got := final(lambda: d.request("REGISTER", [("Expires", "600")]))), extension=extension, at=device.server[0], changed=status)
        return got

    def ring(step: str) -> None:
        since, carrier.server, caller = time.time(), random.choice(ADDRESSES), f"+1992{random.randrange(10**7):07}"
        got = final(carrier.towards(f"+19930000{extension}", caller).offer)
        time.sleep(0.2)  # A device files an INVITE only after it has refused it.
        note(step, since, status=got, extension=extension, rang=["new" if d is new else "old" for d in devices if any(caller in m["From"] for m in d.inbox[-200:])])

    steps = [lambda: ring("ring_none"), *([lambda: register("old_password", old, former)] if former else [])]
    for step in random.sample(steps, len(steps)):
        step()
    if register("new_password", new, password) == 200:
        time.sleep(random.random())
        ring("ring_new")


def limited(phone: k.Phone, stay: float, last: bool = False) -> None:
    """The tenant may have four calls, of 8 s each."""
    since, number = time.time(), f"+1991{random.randrange(10**7):07}"
    d = phone.towards(number)
    status, up = final(d.offer), time.time()
    if status == 200:
        k.poll(lambda: time.sleep(0.05) or d.bye, stay)
    left = time.time()
    if status == 200 and not d.bye:
        del phone.dialogs[d.call_id, k.tag_of(d.local)]
        while not final(lambda: d.request("BYE")) and time.time() < left + 30:
            pass
    callee = answered.get(number)
    cleared = callee and callee[0].bye and callee[0].bye.at - k.now() + time.time()
    note("limited", since, status=status, up=up, left=min(left, cleared or left), cut=bool(d.bye), call_id=d.call_id, last=last)


phones = [k.Phone(kit.CARRIERS[6], str(100 + n), "few.test", ADDRESSES[n % len(ADDRESSES)]) for n in range(6)]
assert insist("POST", "/v1/changes", {"file": {
    "tenants": [{"name": "ops", "domain": "ops.test", "caller_id": "+19930000200", "numbers": [{"number": f"+19930000{e}", "destination": str(e)} for e in range(200, 240)],
                 "phones": [{"extension": str(e), "password": k.token()} for e in (100, *range(200, 240), *range(300, 330))]},
                {"name": "few", "domain": "few.test", "caller_id": "+19930001000", "max_calls": 4, "max_call_s": 8, "phones": [{"extension": p.user, "password": p.password} for p in phones]}],
    "trunks": [{"name": "ops", "host": carrier.sent_by}], "routes": [{"prefix": "+1991", "trunks": ["ops"]}]}})[0] == 200
k.background(follow)
time.sleep(1)
threads = [every(0.4, lambda n: patch("name", n)), every(0.4, lambda n: patch("location", n)), every(0.15, look), every(0.5, batch), every(0.5, tokens), every(1, lists), every(0.15, ready),
           every(0.5, hang_up), every(0.3, new_password), *(every(1, lambda _, p=p: limited(p, random.choice([1, 3, 5, 30]))) for p in phones)]
sys.stdin.read()
over.set()
for thread in threads:
    thread.join(40)
k.poll(lambda: time.sleep(1) or pages("/v1/calls?tenant=few") == [], 60)
time.sleep(1)
threads = [threading.Thread(target=limited, args=[p, 3, True]) for p in phones[:4]]
for thread in threads:
    thread.start()
    time.sleep(0.2)
for thread in threads:
    thread.join(20)
note("takeovers", time.time(), items=pages("/v1/takeovers?limit=1000"))
time.sleep(1)
