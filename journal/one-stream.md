# One SRTP stream for each end

## The problem

A holder had two lanes, and changed lane at each change of source. Music took one of the eight SSRCs that baresip accepts, and every prompt of a menu would have changed the stream.
An heir could send before the claim only with the tail of its predecessor's grant, only after 125 ms, and only if that predecessor had owned the call too. [Its music could not](bugs/phones-srtp-music-waits-for-claim.md).

## What was built

A holder rewrites the sequence numbers and timestamps of every source into one stream (`internal/media/stream`, which has no keys, sockets or clock). That frees the second lane, so the two now alternate between holders.
The heir's reserve lies on the idle lane, and is named by the anchor and its address's next epoch. No later grant includes it, so it is safe whoever died and however late an order comes.

| Option | Verdict |
|---|---|
| One SSRC for the whole call, with the reserve at the end of the present grant | Weighed on paper. Each extension must either hand the old reserve to the present sender, and then a late order gives it to an heir too, or skip it, which the end counts as loss. An heir's timestamps would also rest on two servers' clocks. |
| Two lanes, with a grant from the first packet on | Built: it is `ownSSRCs = 0` in `internal/media/sending.go`. |
| **Two lanes, after four holders with SSRCs of their own** | Chosen. |

`test/repro/phones-srtp-one-stream` has baresip and linphone through ten rounds of a hold, a new stream and a SIGKILL. Each ran once, on three cores of a busy machine with no delay between the nodes.

| | Gaps at the ten kills, ms | Gaps at two drains from fcf2955, ms | SSRCs | Least heard by baresip; linphone |
|---|---|---|---|---|
| fcf2955 | 42 to 156, and six over 130 | | 7 | 100%; 76% |
| Grants from the first packet, after a roll | 23 to 42 | 39, 26 | 4 | 100%; 76% |
| Chosen | 25 to 57 | | 7 | 100%; 76% |
| Chosen, after a roll | 22 to 42 | 23, 24 | 7 | 100%; 76% |
| Chosen, with the roll after four kills | 22 to 42 after it | 51, 40 | 7 | 100%; 76% |

So grants from the start work, and spare SSRCs. But by the code, each encrypted leg would pay two more saves as it starts and one every 82 s, and its first audio would wait for one, as would every move to a fixed address.
A sender needs an SSRC of its own anyway, or a store that cannot save would silence established calls. The simpler rule would therefore remove only the count of SSRCs, and charge every call for it.

## Checks

`TestNoIndexIsUsedTwice` plays 200 seeded histories in which old holders go on sending, orders and reports come late or twice, and owners lose what they had not saved. It caught each of six planted faults within five seeds:
a grant that overlaps the last, a reserve for any epoch, a limit two too high, a grant taken twice, a seat used twice, and a grant that is not saved.

Grants are asked for and stored as fcf2955 does it, so either release can own or hold during a roll. That release reads a reserve as some other sender's grant, and never takes one up.

## Wrong guesses

We expected less code. Spare indexes and the choice of a lane went, but rewriting timestamps came, and it is about 70 lines more.
Plain RTP is not rewritten, since an heir would need the offsets before the next packet. A prompt is a stream of its own there, like the music.
Closing long gaps made `test/repro/phones-linphone-deaf-after-late-hold` pass without reaching a rollover, so it now skips 55 numbers at a time instead of 500. Chromium was not tried.
