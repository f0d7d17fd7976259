#!/usr/bin/env python3
"""offers.py [SECONDS] has ends with random codecs make random offers and transfers, and checks after each that both can play what the other may send."""

import itertools
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from lib import field_kit as f
from lib import sipkit as k

STOP = time.time() + float(sys.argv[1] if len(sys.argv) > 1 else 60)
STATIC = f.PCMU | f.PCMA | f.G729 | {9: "G722/8000"}
k.Audio._talk = k.Audio._listen = lambda self: None  # type: ignore[method-assign]
k.Audio.voices = itertools.repeat(1)  # type: ignore[assignment]


def some(codecs: f.Codecs) -> f.Codecs:
    voices = list(f.speech(codecs).items())
    chosen = dict(random.sample(voices, random.randint(1, len(voices))))
    return chosen | {n: name for n, name in codecs.items() if (n, name) not in voices}


class Story(list[str]):
    keypad = True  # Every end so far has it.


class End:
    """It answers with all that it shares or, if `single`, with the first. While it `insists` it has only the codecs of its last offer."""

    def __init__(self, name: str, story: Story, sure: f.Codecs = f.PCMU) -> None:
        self.name, self.story, self.single, self.insists = name, story, random.random() < 0.5, random.random() < 0.2
        self.all = some(STATIC | {random.choice([96, 97]): "iLBC/8000"}) | sure | ({random.choice([101, 101, 100]): "telephone-event/8000"} if random.random() < 0.85 else {})
        self.codecs, self.mine, self.theirs, self.way, self.version, self.pending, self.asked = self.all, "", "", 0, 0, False, 0
        story.keypad = story.keypad and len(f.speech(self.all)) < len(self.all)
        self.say(f"has {self.all}, single {self.single}, insists {self.insists}")

    def say(self, text: str) -> None:
        self.story.append(f"{time.time() % 1000:.2f} {self.name} {text}")

    def describe(self, codecs: f.Codecs, way: int) -> str:
        (ip, port), self.version = self.d.audio.address, self.version + 1
        return "\r\n".join(["v=0", f"o=- 7 {self.version} IN IP4 {ip}", "s=-", f"c=IN IP4 {ip}", "t=0 0", f"m=audio {port} RTP/AVP {' '.join(map(str, codecs))}",
                            *(f"a=rtpmap:{n} {name}" for n, name in codecs.items()), f"a={f.WAYS[way]}", ""])

    def answer(self, offer: str) -> str:
        shared = {n: name for n, name in f.codecs_in(offer).items() if name in self.codecs.values()}
        voices = list(f.speech(shared))
        if self.single:
            shared = {n: name for n, name in shared.items() if n not in voices[1:]}
        self.say(f"is offered {list(f.codecs_in(offer))} {f.WAYS[f.way_in(offer)]}, answers {list(shared) if voices else 488}")
        if voices:
            self.theirs, self.mine = offer, self.describe(shared, self.way | f.mirror(f.way_in(offer)))
        return self.mine if voices else ""

    def serve(self, m: k.Message) -> bool:
        self.asked += 1
        if self.pending:
            self.say("gives 491")
            self.d.end.respond(m, 491)
        else:
            body = self.answer(m.body)
            self.d.end.respond(m, 200 if body else 488, [k.SDP] if body else [], body)
        return True

    def offer(self, method: str, codecs: f.Codecs | None) -> int:
        """Without codecs it asks for an offer."""
        for _ in range(4):
            body, self.pending = self.describe(codecs, self.way) if codecs else "", True
            self.say(f"sends {method} {list(codecs or [])} {f.WAYS[self.way]}")
            try:
                final = self.d.request(method, [k.SDP] if body else [], body)
            except k.Failed:
                self.say("gets nothing")
                return 0
            self.say(f"gets {final.status} {list(f.codecs_in(final.body))}")
            if final.status == 200 and codecs:
                self.mine, self.theirs, self.codecs = body, final.body, codecs if self.insists else self.all
            if final.status == 200 and method == "INVITE":
                answer = "" if body else self.answer(final.body)
                self.d.end.acknowledge(final, self.d.build("ACK", [k.SDP] if answer else [], answer, cseq=self.d.cseq))
            if final.status not in (491, 500):
                break
            self.pending = False
            time.sleep(random.uniform(0.1, 2))
        self.pending = False
        return final.status

    def act(self) -> str:
        choice, method = random.random(), random.choice(["INVITE", "INVITE", "UPDATE"])
        if choice < 0.15:
            status = self.offer("INVITE", None)
        elif choice < 0.45:
            for self.way in (2, 0):
                if (status := self.offer(method, f.codecs_in(self.mine) if choice < 0.3 else self.codecs)) not in (200, 0):
                    self.way = 0
                    return f"a hold or resume gets {status}"
        else:
            status = self.offer(method, some(self.all))
        return "" if status else "no final response"

    def may_send(self) -> f.Codecs:
        return {n: name for n, name in f.codecs_in(self.theirs).items() if name in f.codecs_in(self.mine).values()}


ENDS = dict[str, End]()


def wrong(a: End, b: End) -> str:
    if a.d.bye:
        return "the call is ended"
    if f.way_in(a.mine) or f.way_in(a.theirs):
        return "not sendrecv"
    sends, plays = a.may_send(), f.codecs_in(b.mine).items()
    if not f.speech(sends) or next(iter(f.speech(sends).items())) not in plays:
        return "speech cannot be played"
    return "keypad is lost" if a.story.keypad and not (sends.items() - f.speech(sends).items()) & plays else ""


def settled(a: End, b: End) -> str:
    k.poll(lambda: time.sleep(0.1) or not (wrong(a, b) or wrong(b, a)), 6)
    return wrong(a, b) or wrong(b, a)


def pick_up(end: End, d: k.Dialog) -> bool:
    end.d, ENDS[d.call_id] = d, end
    if body := end.answer(d.invite.body):
        f.accept(d, body)
    else:
        d.end.respond(d.invite, 488)
    return bool(body)


def connect(a: End, d: k.Dialog, b: End, to: k.Endpoint) -> bool:
    a.d, ENDS[d.call_id] = d, a
    a.mine = a.describe(a.all, 0)
    d.sdp = lambda: a.mine  # type: ignore[method-assign]
    attempt = k.Attempt(d, to)
    if answered := pick_up(b, attempt.arrives()):
        a.theirs = attempt.answered().body
    return answered


def transfer(phone: k.Phone, a: End, b: End, third: k.Phone) -> str:
    """Either b and the target can talk afterwards, or a and b still can."""
    c, own, uri = End("target", a.story, {}), End("consultation", a.story, {}), f"sip:{third.user}@{third.domain}"
    attended = random.random() < 0.5 and connect(own, phone.towards(third.user), c, third)
    if attended:
        uri += "?Replaces=" + quote(f"{own.d.call_id};to-tag={k.tag_of(own.d.remote)};from-tag={k.tag_of(own.d.local)}")
        time.sleep(0.2)
    a.say(f"transfers, attended {attended}, and gets {a.d.request('REFER', [('Refer-To', f'<{uri}>')]).status}")
    if not attended:
        pick_up(c, k.need(lambda: third.calls, 5, "no target rang").pop())
    result = k.poll(lambda: [m.body.strip() for m in a.d.got("NOTIFY") if " 100 " not in m.body], 15)
    a.say(f"is told {result}")
    if not result:
        trouble = "no result"
    elif " 200 " in result[0]:
        trouble = settled(b, c)
    else:
        trouble = settled(a, b) or (settled(own, c) if attended else "")
    if attended:
        own.d.hang_up()
    return trouble and f"after a transfer: {trouble}"


def calls(line: k.Line, third: k.Line) -> list[tuple[str, list[str]]]:
    found = list[tuple[str, list[str]]]()
    for endpoint in line.phone, line.carrier, third.phone:
        f.intercept(endpoint, lambda m: m.method == "INVITE" and bool(k.tag_of(m["To"])) and ENDS[m["Call-ID"]].serve(m))
    while time.time() < STOP:
        story, trouble = Story(), ""
        a, b = End("phone", story), End("carrier", story)
        connect(a, line.outbound(), b, line.carrier)
        time.sleep(0.3)
        for _ in range(random.choice([0, 1, 8])):
            with ThreadPoolExecutor(2) as pool:
                trouble = max(pool.map(End.act, random.sample([a, b], random.choice([1, 1, 2]))))
            asked = a.asked + b.asked
            if trouble := trouble or settled(a, b) or ("re-INVITEs without end" if a.asked + b.asked - asked > 8 else ""):
                break
            time.sleep(0.3)
        if trouble := trouble or transfer(line.phone, a, b, third.phone):
            found.append((trouble + (" (an end insists)" if a.insists or b.insists else ""), list(story)))
        b.d.hang_up()
    return found


with f.office() as office:
    lines = [office.line() for _ in range(40)]
    office.open()
    with ThreadPoolExecutor(len(lines)) as pool:
        findings = [finding for each in pool.map(calls, lines[::2], lines[1::2]) for finding in each]
for rule in sorted({rule for rule, _ in findings}):
    stories = sorted((story for name, story in findings if name == rule), key=len)
    print(len(stories), rule, *("\n    ".join(["", *story]) + "\n" for story in stories[:2]))
sys.exit(1 if findings else 0)
