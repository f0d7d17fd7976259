"""For the voicemail-* scripts: callers that press keys, speak numbered packets, and know each prompt by its sound."""

import contextlib
import ctypes
import itertools
import json
import os
import struct
import subprocess
import time
import wave
from collections.abc import Iterator
from pathlib import Path

from . import api_kit as a
from . import harness as h
from . import sipkit as k

NET = "127.160"
PROMPTS = ("goodbye invalid no_such_extension enter_again unavailable failure extension not_available leave_message mailbox_full message_saved "
           "message_not_saved enter_mailbox enter_pin wrong_pin mailbox_locked you_have no and new_message new_messages saved_message saved_messages "
           "mailbox_menu message from message_menu deleted saved no_more_messages record_greeting greeting_menu beep plus "
           "zero one two three four five six seven eight nine").split()
GREETINGS = ["hello", "support", "closed"]
CODES = {0x81 + i: name for i, name in enumerate(PROMPTS + GREETINGS)}
MARK = b"\x01\x02\x03"


def linear(code: int) -> int:
    code ^= 0xFF
    size = (((code & 15) << 3) + 0x84 << (code >> 4 & 7)) - 0x84
    return -size if code & 0x80 else size


ULAW = {linear(code): code for code in range(256)}


def write_sounds(folder: Path) -> dict[str, str]:
    """Gives each prompt and greeting a level of its own, and returns a tenant's `prompts`."""
    for code, name in CODES.items():
        with wave.open(str(folder / f"{name}.wav"), "wb") as file:
            file.setparams((1, 2, 8000, 0, "NONE", ""))
            file.writeframes(struct.pack("<h", linear(code)) * (12000 if name in GREETINGS else 1600))
    return {name: f"{name}.wav" for name in PROMPTS}


def speech_in(sound: bytes) -> list[tuple[int, int]]:
    """The speaker and number of each packet."""
    return [(part[0] * 100 + part[1] - 1616, part[2] * 100 + part[3] - 1616) for part in sound.split(MARK)[1:] if len(part) > 3]


class Voice(k.Audio):
    """Says numbered packets, and sends keys by RFC 4733."""

    speakers = itertools.count(1)

    def __init__(self, ip: str) -> None:
        self.speaker, self.said, self.events, self.over = next(self.speakers), list[tuple[float, int]](), list[tuple[int, int]](), False
        super().__init__(ip)

    def _talk(self) -> None:
        start, began = k.now(), 0
        for tick in itertools.count():
            time.sleep(max(0, start + tick * k.PACKET_S - k.now()))
            if self.over:
                return
            if not (self.talking and self.target):
                continue
            kind, stamp = 0, tick * 160
            body = MARK + bytes(16 + n for n in (*divmod(self.speaker, 100), *divmod(tick % 10000, 100))) + (b"\x20\xa0" * 77)[:153]
            if self.events and (event := self.events.pop(0))[0] >= 0:
                key, step = event
                began = began if step else stamp
                kind, stamp, body = 101 if step else 229, began, struct.pack("!BBH", key, 10 if step < 3 else 138, 160 * min(step + 1, 4))
            else:
                self.said.append((k.now(), tick))
            self.sequence += 1
            self.socket.sendto(struct.pack("!BBHII", 0x80, kind, self.sequence & 0xFFFF, stamp, self.ssrc) + body, self.target)

    def press(self, keys: str) -> None:
        for key in keys:
            self.events += [("0123456789*#".index(key), step) for step in range(6)] + [(-1, 0)] * 3
        k.poll(lambda: not self.events, len(keys))

    def prompts(self, since: float = 0) -> list[str]:
        """What it has heard. A message or a caller is its speaker's number."""
        names = []
        for at, sound in list(self.packets):
            if at >= since and len(sound) == 160:
                speech = speech_in(sound)
                names.append(str(speech[0][0]) if speech else CODES.get(sound[0]) if len(set(sound)) == 1 else None)
        return [name for name, _ in itertools.groupby(filter(None, names))]

    def hears(self, *names: str, since: float = 0, seconds: float = 10) -> str:
        deadline = k.now() + seconds
        while not (found := [name for name in self.prompts(since) if name in names]):
            if k.now() > deadline:
                raise k.Failed(f"heard {self.prompts(since)} and none of {names}")
            time.sleep(0.05)
        return found[0]


def with_keys(sdp: str) -> str:
    return sdp.replace("RTP/AVP 0", "RTP/AVP 0 101") + "a=rtpmap:101 telephone-event/8000\r\n"


def dial(d: k.Dialog) -> Voice:
    """Places a call that is answered, and talks."""
    plain, voice = d.sdp, Voice(d.end.ip)
    d.audio = d.mouth = voice
    d.sdp = lambda: with_keys(plain())
    if (status := d.offer().status) != 200:
        voice.over = True
        raise k.Failed(f"INVITE got {status}")
    d.talk()
    return voice


def leave(d: k.Dialog, seconds: float = 1.5) -> Voice:
    """Leaves a message, and hears it confirmed."""
    voice = dial(d)
    voice.hears("beep", seconds=30)
    time.sleep(seconds)
    voice.press("#")
    voice.hears("message_saved")
    d.hang_up()
    return voice


def messages(c: h.Cluster) -> list[h.Json]:
    return [json.loads(line) for line in c.ask("messages", "--json").splitlines()]


def sound_of(api: a.Api, message: h.Json, kind: str = "messages") -> bytes:
    with api.open("GET", f"/v1/{kind}/{message['id']}/audio") as response:
        if response.status != 200:
            raise k.Failed(f"the audio got {response.status}")
        with wave.open(response) as file:
            return bytes(ULAW.get(sample, 0xFF) for sample, in struct.iter_unpack("<h", file.readframes(file.getnframes())))


def api_of(c: h.Cluster, name: str, *flags: str) -> a.Api:
    return a.Api(f"{NET}.0.1", a.issue(c, name, *flags).token)


def isolate() -> None:
    os.environ["STAYLINE"] = h.product()
    if ctypes.CDLL(None).unshare(k.CLONE_NEWNET):
        h.fall_short("cannot make a network namespace: run as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def office(*flags: str) -> Iterator[k.Office]:
    """As sipkit's, and the tenant acme has the prompts."""
    isolate()
    with h.cluster("--net", f"{NET}.0.0/16", *flags) as cluster:
        opened = k.Office(cluster)
        opened.tenants["acme"]["prompts"] = write_sounds(cluster.folder)
        yield opened


def hang_up(d: k.Dialog) -> None:
    """As a real phone, it refuses requests in the dialog from when it has sent its BYE."""
    d.mouth.talking, ended, d.bye = False, d.bye, d.bye or k.Message("", [])
    if not ended:
        d.request("BYE")
