# SRTP when the holder changes

## The problem

A keystream is fixed by the key, the SSRC and the packet's index, and an index has a rollover counter that is in no packet. An heir has only what was stored, up to a second late.
If it guesses the counter too low, the phone rejects everything and the keystream repeats. Passing SSRCs through adds two more ways to repeat one: a transfer to a peer that
happens to use the same SSRC, or chooses to, and a peer that starts its numbers again.

## Receiving

This side is easy, because the tag says whether a guess was right. A position stored every 16,384 packets, about 5 minutes, tells the rollover by RFC 3711's own rule, also across a wrap
that the store never heard of. With nothing stored, counters 0 and 1 are tried. So no write has to race a wrap.

We had written that an heir can accept "one replay", and took that for harmless. A test meant to pin the bound down showed both to be wrong. An heir accepted any rising run of old packets,
and the first of them replaced the stored position. In a call past its second rollover, after 22 to 44 minutes, the phone's own packets then matched no guess: **one replay muted it for good**.
No attacker was needed, either. A phone that sends DTMF under a second SSRC left that stream's position in the store.

Now the position carries a digest of its key, and an heir with that key starts with everything up to it spent. Each packet that fails also tries one further rollover, in turn, so a lost one is found within 67 packets.

What was received after the stored position can still be replayed until the end speaks. These would close or narrow that:

| Option | Why not |
|---|---|
| Store every packet's index | A write for each packet. |
| Judge freshness by the RTP timestamp and the clock | Phones restart their timestamps, and a wrong guess mutes the call. |
| Trust only the stored source at first | With fixed addresses a NAT gives the phone a new port at every takeover, and the wait would add to the silence. |
| A new key at each takeover | Only the end can change its key. |

## Sending

Nothing tells a sender that it guessed wrong. These were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| The peer's SSRC, and a stored counter | A stream that starts, wraps and loses its holder within a second cannot be told from one that did not wrap. Transfers can repeat an SSRC. |
| A new key at each takeover | It needs the re-INVITE's answer, and the audio is meant to be back before that. |
| One SSRC for the end, renumbered, with indexes reserved ahead in the store | The heir must jump past the reservation, by thousands. RFC 3550 receivers take that for a restart, and report it as loss. |
| A new SSRC at every holder | It stores nothing and is plainly safe. But a rolling restart can move one call a dozen times, each a new stream for the phone to adopt. |
| **A random SSRC of ours for each stream, continued only when the store shows how** | Chosen. |

When in doubt the anchor starts a new SSRC, whose counter is 0 for both sides. So a stale or missing record costs the phone one change of stream, and never the call or the secret.
SRTCP carries its index, so each epoch of the address simply takes the next 262,144.

A stream that would start in the upper half of the sequence numbers is shifted into the lower, as RFC 4568 §6.4 asks. Otherwise a phone that missed the packets before the wrap would be one rollover behind for good.
The first margin was 256 packets, or 5 s. A phone can miss more: with fixed addresses we send before it has our re-INVITE.

What remains is a peer that reuses its own sequence numbers exactly across a takeover. Closing that needs the reservation above. It was left, because such audio was either plain
on the peer's side or already under a repeated keystream there.

A property test sends zeros through random transfers, key changes, restarts and takeovers from any earlier record, and looks for two equal ciphertexts.

## Whose ciphers

At first all of it was pion's. With 8,000 calls and a fifth of the phones encrypted, that took 1.0 of 32 cores, about 4 µs a packet, and most of it waiting for memory:
an end's keys lie behind a dozen pointers, and are cold after 20 ms. RTP is now protected by 120 lines over the standard library's AES and SHA-1, with the keys in one piece that is read ahead.
A property test compares every suite with pion, which still does SRTCP.

| µs for each packet, one end of each call encrypted; 8 cores, alternately | 700 calls | 2,000 calls |
|---|---|---|
| pion | 11.0, 12.2, 13.3 | 10.2, 10.6, 11.4 |
| Keys in one piece | 7.8, 9.0, 9.4 | 8.1, 8.8, 9.4 |

Reading RFC 3711 §3.4 beside the code found a fault. A context was made afresh after 64 unknown SSRCs, to bound its memory, and forged packets counted. That also emptied the SRTCP replay list,
so 65 forgeries made an old report new. A test showed it. Only authentic streams count now.

## Music

Music inside the peer's stream would shift the peer's numbers when it resumes, and that shift would have to be stored before the next packet, or an heir would step back and mute the phone.
As a stream of its own it needs nothing stored. It keeps one SSRC for all of a listener's holds, so that a receptionist's long call does not pile up streams in the phone.

## A new SSRC at every holder, after all

Above we accepted one case: a peer that reuses a sequence number across a takeover. The argument was that its audio was exposed anyway. That was wrong twice. A repeated GCM nonce gives away the authentication key of the *phone's* leg, and not just two packets.
And the peer is another party, who may do it on purpose. The property test had been written round the case, with a comment that excused it.

An heir cannot know how far its predecessor went, so it may use no index under the old SSRC without a bound that was stored beforehand.

| Option | Verdict |
|---|---|
| Indexes reserved ahead in the store | Audio stops when the store is slow, and the heir's jump of thousands reads as loss. |
| A bound that grows with the clock | A nonce would depend on two clocks agreeing. |
| **A new SSRC at every holder** | Chosen. It is what transfers and music did already. It removed the stored run, a save for each encrypted leg, and the shares of SRTCP indexes. |

The price is one change of stream for an encrypted end at each takeover or drain.

Random SSRCs had a second hole. A peer that changes its SSRC with every packet drew a new one of ours each time, and by the birthday bound two meet within about half an hour. A holder now counts up from one random SSRC, and after 256 it carries new streams on its old SSRCs, with the index going on.
What remains is the chance that two holders' ranges overlap. We looked for SSRCs that are distinct by construction, from the address's epoch. But an anchor can be reopened under one epoch, and that would repeat them with certainty.

The receiver kept four streams, so a fifth SSRC made the first one's packets new again. The same held for SRTCP after 64, and for a key that was replaced and came back. It now forgets nothing, and refuses a 4,098th stream.

## Real clients

A new SSRC at every holder was safe, and failed with both real clients that have SRTP. Their needs pull against each other:

| Client | What it does | So it needs |
|---|---|---|
| baresip 1.0 | Keeps a call's first key, and eight SSRCs | One key, and few SSRCs |
| linphone 5.1 | Forgets all rollover counters at a hold or a new address | A new SSRC or key whenever ours is past 0 |

With one key and few SSRCs, a holder must go on with an earlier one's SSRC. That brings back the reservation that was rejected above, but only for the few calls that have had four SSRCs.

| Option | Verdict |
|---|---|
| Ranges that follow from the address's epoch | Needs no round trip. But an anchor can be reopened under one epoch, and an old order can reach a new holder. |
| One SSRC, with timestamps rewritten | The offset would have to be stored at each change of stream. |
| Telling the clients apart by `User-Agent` | Other phones share their libraries. |
| **Ranges granted to one named sender, and saved first** | Chosen. It is safe in any order of reports and orders. A sender that gets none uses an SSRC of its own, which is always safe. |

Indexes that are granted and not used add to the jump that the end sees, and a jump past 32,767 loses its rollover. So a lane gets indexes only when it has RTP to send.

An end shows that it forgets by going back in its own RTP or SRTCP indexes, or by changing its key. linphone does so within 3 s of its first hold. From then on it gets new SSRCs without limit.

The two lanes later became [one stream for each holder](one-stream.md).
