# The audit of sites and services

[The audit](audit.md) had a rule for each of the first ten promises. Sites, the calls that the cluster answers, browsers and IPv6 had been checked only by the simulation, the lab and single scripts.
So a model that wrote none of them added `--sites` and `--services` to it. [Its README](../audit/README.md) describes the result.

## What is promised

| Subject | The manual promises | Not checked here |
|---|---|---|
| Sites, P11 | Through the loss of a rack or a site, or a cut between sites, audio is back in 5 s, phones stay reachable on their connections, and none rushes to register. A site's drain leaves under 200 ms. The tie-breaker's loss costs nothing. | Routed sites, a subnet for each site, a lossy or flapping link, the warnings of `status` |
| Ringing | A ringing call rings on, and no phone rings twice. | Early media |
| Menus | A caller keeps its step. No key counts twice, and no entry that lacks one is accepted. | Hours, the night switch |
| Voicemail | A message that was confirmed, or ended by hanging up, exists exactly once. It lacks at most the gap and 1 s. | PINs, listening, the message lamp, mail |
| Parking | A call keeps its slot and has one record. Taking it out gives a second. | Return to the phone, two phones at once |
| Queues | A caller keeps its place and its time waited. No agent is offered two callers, stays busy or has to log in again. The counts add up, and only rise. | Call-backs, overflow, wrap-up, priorities |
| Recordings | A call has one file, which keeps its time and says where its gaps are. It lacks at most the gap and 1 s. A pause holds through a takeover. | The webhook, S3, rooms, calls between tenants |
| Rooms | A party keeps its seat and its mute, and no customer hears a whisper. | Locks, PINs, Opus |
| P13 | A panic ends one call only. | The audit plants none. It fails on any that is logged. |
| WSS and IPv6 | Their connections and audio outlive a crash, a freeze and a drain. | Carriers on IPv6; ICE restarts, which need fixed addresses |

## Design

**The line between the sites.** The kernel had neither netem nor a queue to user space. Separate switches would have needed new rules for every cut.
So a frame still crosses the one switch, and makes a detour through a TAP device as it leaves for a node of another site. A process of its own delays it, since a stall of the recorder would otherwise take every lease. That costs 0.27 of a core.

**Hearing a mix.** The audit's packets name their sender, and a mixer destroys that. Each party to a mix therefore hums a tone with a whole number of cycles in 20 ms, and a listener measures 40 such tones in each packet.
The same tones stand for greetings and prompts, so a caller acts on what it hears, as a person would.

**Keys.** The first plan had a decoy phone for every entry that lacks a digit or has one twice. It is simpler to make all those entries invalid, and to require that the caller never hears that prompt.

**Files.** The API gives 16-bit PCM, and µ-law has two zeros, so a binary mark would not always survive. The mark is now hexadecimal text.

## Finds

| Find | Result |
|---|---|
| A BYE behind a late answer on a connection was billed up to 11 s late, with no doubt. | [Fixed](bugs/history-bye-behind-late-answer-billed.md) |
| A hang-up at a server that was cut off and drained was billed 1.4 s short, with no doubt. | [Fixed](bugs/history-cut-off-and-drained-bills-short.md) |
| While no server was steady, one that had been replaced for a lost uplink got its addresses back after 1 s, and not 20 s. Its calls were silent for another second. | Fixed. The plan ranks all servers on probation alike, so the holder now remembers which were cut off. Making every address wait for a steady home would have delayed each full restart too. |

These leads were not repeated:

- A browser's address went home 40 ms after its answer, and its handshake took 2.9 s. The new holder takes DTLS only from a source that it has checked, so it probably waited for the next consent check.
- No code adds the cut before such a drain to a call's `silent_ms`.
- The ICMP hints that should end a peer's back-off after an outage did nothing for one connection, which wrote 20 times a second.
- Under a surge that filled all four cores, an end got a re-INVITE as a probe, and then another for a takeover.

## The audit's own mistakes

- A muted party hears a prompt, and is out of the mix for as long. That counted as silence, so the script now waits for the prompt.
- A browser's handshake, and the save of an agent's answer, counted as a drain's gap. Audio that has not begun has none. The handshake now has P1's 5 s, and an agent's talk begins at its ACK.
- A server's kernel kept SIP while ARP went unanswered in a cut from the phones, and sent it 1 s after the address had moved on. That counted as a second sender for the next 20 s.
- A site's freeze was dated before its second server had the signal. That server was in a planned handover, and seemed to send for 0.1 s after it was frozen.
- The browser began ICE while it still rang.
- A consultation was taken to last until its BYE arrived, though a cut had held that back after the transfer.
- The audit allowed a bill 0.2 s away from faults, which is stricter than P6. With sites it now adds eight round trips. It allows P6's 1 s where an address goes home, since two BYEs lost their first copy in such moves of 70 and 150 ms.

## The other recorder

`test/repro/history` was to be merged into the audit. Its ring groups, pickup and delayed line are now here, and its line is deleted. The rest stays, because the scripts of sites and hooks run its load with
routed networks, hooks and late offers. The audit also lacks its forwards, PRACK, session timers, vanishing ends and operators at the API.

## The runs

All had `--sites 20ms --phones 120`, and all but the first `--services`. The five nodes, the line and the phones shared four cores, on a machine whose load average was between 16 and 120.
The promises assume idle cores, so gaps under load are leads only.

| Seed | Calls a second | Faults | Calls | Failed on |
|---|---|---|---|---|
| 1 | 4 | 9 | 1,266 | Two wrong checks of bills |
| 2 | 5 | 4 | 525 | The prompt of a mute |
| 3 | 6 | 16 | 1,972 | Both finds; the prompt of a mute; handshakes and answers in drains; one carrier's leg with a needless doubt, not traced |
| 4 | 4 | 13 | 1,927 | Handshakes; five bills that were 0.2 to 0.9 s off |
| 811 | 4 | 18 | 1,469 | In a surge of 1,000 calls a second, five gaps of 219 to 260 ms and the second re-INVITE |
| 12163 | 4 | 5 | 1,369 | The third find; the frames that waited for ARP |
| 1537 | 4 | 14 | 1,251 | The third find |
| 1537, with all three fixes | 4 | 13 | 1,200 | The date of a site's freeze. In one second 24 phones registered, where the limit is 23 and the mean was 10. Each was due then, so this is probably chance. |
| 6072, with all three fixes | 4 | 6 | 653 | Nothing |

Only the last run was clean, and it lasted 65 s. None broke a rule of P12. No run drew `pair-cut`, `blocked-port`, `new-secret`, `cascade`, a surge alone or the loss of one log alone.

Two longer runs of seed 2803 followed at e1c648c1, each on eight cores. Both failed, and neither broke a rule of P12.

| Faults | Calls | Failed on |
|---|---|---|
| 10 of sites | 2,337 | Two servers were not back at work within the audit's 200 s. They had been fenced again and again, and their logs give them a probation of 240 s. |
| 43 of all kinds | 3,281 | [Three promises after one long outage](bugs/long-outage-in-two-sites.md) |
