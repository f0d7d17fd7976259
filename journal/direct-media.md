# Ends whose SDP gives no ordinary address

## The problem

Two kinds of offer were accepted, and their calls billed in silence. `test/repro/field-direct-media-silences-call` has a feature server that gives each of its legs the other's anchor.
`test/repro/field-named-media-host-is-silent` has a host name in `c=`. In both the ends heard 0% of their packets. The options below were weighed on paper, and only the chosen ones were built.

## An anchor of ours

| Option | Verdict |
|---|---|
| Refuse it with 488 | A phone behind NAT may share a private address with a server, and an answer cannot be refused. |
| Join the two calls and pair their outer anchors | Two owners and two records would depend on each other, and each hold or transfer would have to undo it. |
| Send to the other anchor through the network | The ring engine does not see a packet for an address of its own machine, and plain audio would cross between servers. |
| **Hand the packet to the other anchor as an arrival, locally or over the link** | Chosen. The calls stay apart, so takeover, SRTP and music needed no change. |

Consent must be mutual, or an SDP could put audio into any call whose port it guessed. The latch admits any port of the SDP's IP address, which here would be every anchor on it, so our own ports must match exactly.
Two anchors of one call can name each other, and a packet would then circle for ever inside one pass. A hop count needs a new layout of the link. A limit of 50 packets in 100 ms at each such anchor does not.
A ring across distant servers stays under that limit, and costs no more than that until its call ends.

We first meant to send to the named anchor only until a source was latched. But the feature server's last packets latch both anchors, and then neither would send to the other.
Such audio is also no sign that a server reaches the network, so it is left out of the checks for a cut.

## A name

| Option | Verdict |
|---|---|
| Refuse it with 488 | Phones behind NAT give names that only they know, and work by latching. |
| Look it up before answering | Every kind of offer and answer would need a state for waiting, and slow DNS would delay calls that work without it. |
| **Look it up beside the call, and store the addresses** | Chosen. An heir that has none asks again. |

A call whose name has no address, and whose end is not heard either, is cleared after 5 s of failed lookups rather than billed on.
