# Who plays the ringing tone

## The problem

A carrier's 180 with SDP and no audio reached the caller as 183, and a transferee that nobody held stayed with a silent transferor. Neither got a packet
(`test/repro/field-ringing-with-sdp-is-silent`, `test/repro/calls-blind-transfer-is-dead-air`).

| Option, weighed on paper | Verdict |
|---|---|
| Pass the 180 on, and leave the tone to the phone | It is done, but a phone that has SDP may wait for audio all the same, and a transferee gets no 180. |
| Strip the SDP from the 180 | It would lose the early media of carriers that do send some. |
| The call's owner starts a tone when reports show no audio | A report takes a round trip, in which the tone would play over an announcement. |
| **The anchor plays a tone while its peer sends nothing** | Chosen. |

A carrier's own tone may send nothing in its pauses, so ours returns only after 5 s. A transferor may go on sending silence, so in a transfer the tone replaces its audio.
baresip [drops a stream that follows only a few packets of another](bugs/calls-transfer-deafens-baresip.md), which an answer just after the tone's start would bring about.
A tone that has begun therefore lasts 200 ms, at the cost of that much of such an answer. An end without G.711 gets no tone, as it gets no music.

`test/repro/phones-ringing-tone` has baresip and linphone hear the tone, and then a callee that answers 20 to 80 ms into it. Its first run heard no 425 Hz tone, because one pitch was played at the level of one of two.
