"""For the centre-* scripts: orders by the API, keys, and whose voice a recording has."""

import array
import io
import time
import wave

from . import api_kit as a
from . import calls_kit as c
from . import sipkit as k

RATE = 8000


def press(leg: c.Leg, keys: str) -> None:
    for key in keys:
        status = leg.request("INFO", [("Content-Type", "application/dtmf-relay")], f"Signal={key}\r\nDuration=100\r\n").status
        c.expect(status == 200, f"a key got {status}")


def call_of(api: a.Api, caller: c.Leg) -> str:
    def look() -> str | None:
        time.sleep(0.1)
        return next((call["id"] for call in api.must("GET", "/v1/calls")["items"] if call["sip_call_id"] == caller.call_id), None)

    return k.need(look, 5, "the call is not listed")


def level(speaker: c.Leg) -> int:
    """The sample that a voice's G.711 byte stands for."""
    code = ~speaker.mouth.voice[0] & 0xFF
    size = (((code & 15) << 3) + 132 << (code >> 4 & 7)) - 132
    return -size if code & 128 else size


def recorded_s(api: a.Api, speaker: c.Leg) -> float:
    """For how long the present voice of an end is in all the recordings that a token gets."""
    samples = 0
    for listed in api.must("GET", "/v1/recordings")["items"]:
        with api.open("GET", f"/v1/recordings/{listed['id']}/audio") as response, wave.open(io.BytesIO(response.read())) as file:
            samples += array.array("h", file.readframes(file.getnframes())).count(level(speaker))
    return round(samples / RATE, 1)


def change_voice(speaker: c.Leg) -> None:
    speaker.mouth.voice = bytes([next(k.Audio.voices)]) * 160


def talk_and_end(leg: c.Leg) -> None:
    """Returns once the call's recordings are listed."""
    time.sleep(2)
    leg.hang_up()
    time.sleep(4)
