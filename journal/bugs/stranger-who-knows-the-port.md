# A stranger who knows the port hears a phone that has sent nothing

**Open.** It is what remains of [a wider bug](field-stranger-hears-end-that-sends-nothing.md), which a model found that had written none of the code.

**How it shows.** A call is answered, and a phone has no SRTP. Until its first packet, a host that streams to its anchor is sent the call's audio. A host in the signalling's /22 can also displace a phone on a second uplink in the call's first 3 s, or one that stays silent after a hold.

**Cause.** A phone with two uplinks, or with signalling over IPv6, sends from an address that has nothing in common with its signalling. Its packets and the stranger's look the same.

**What was weighed.** Taking only sources in the signalling's /22 closes most of it, and silences every such phone, which the manual promises to serve. The stranger has to know one port of 2,846, and is refused once he tries three that are not in use. Nobody has yet checked that no better rule exists, so this is no limit.

**Test.** `TestAStrangerWhoKnowsThePortHearsNothing`, which is expected to fail.
