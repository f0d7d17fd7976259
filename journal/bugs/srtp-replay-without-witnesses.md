# An end's SRTP could be replayed if its holder and both witnesses were lost together

**Found by** a model that checked [the proof of the least window](srtp-replay-of-a-talking-end.md) and had not written it.

**How it shows.** A third server survives and inherits the anchor. Somebody at the end's own IP address can have it accept up to 5 minutes of recorded packets once more, until the end's next packet. Nothing is decrypted.
In one site an address has one witness, so two lost servers are enough. It is the same if no witness answers within 20 ms.

**Cause.** The notes go to two servers at most, and the heir then has only the stored position.

**Options.** The figures are worked out for *n* servers and 50 packets a second, and were not measured.

| Further notes | For each packet | Open to replay when the holder, its witnesses and *k* more are lost |
|---|---|---|
| None | 0 | 16,384 packets |
| Each packet to every server | *n* − 3 | Nothing more than with a witness |
| Each second to every server | (*n* − 3) / 50 | 50 packets |
| Each packet to one server, which changes every 20 ms | 1 | *k* packets, but an end that sends every 40 ms may never reach half of the servers |
| **Each packet to one server, chosen by its index** | 1 | *k* packets |

Calls grow with the servers, so the second and third cost the cluster the square of its size.

**Fix.** The last one. Any run of *k* + 1 packets reaches *k* + 1 different servers, of which one survives. With three servers in one site, or four in two, the only other server has every note.
The heir is among those that take turns, so it is at most *n* − 3 packets behind even if nobody answers it.

These samples are marked. Until now any answer ended the heir's wait, and an old sample would then have let a replay in just before the witness's exact note. They are also kept apart from a witness's notes, and bounded like those
at 2 × 262,144 ends, since every server gets samples of every end.

**Tests.** `TestNothingCanBeReplayedThoughTheWitnessesAreLostToo` and `TestEachFurtherLostServerExposesOnePacketAtMost`.
