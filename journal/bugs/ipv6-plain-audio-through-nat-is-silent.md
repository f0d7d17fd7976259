# A call that signals over IPv6 is silent if its plain IPv4 audio passes a NAT that changes ports

**Open.**

**Who found it.** It is what [an earlier fix](ipv6-audio-from-other-address-is-silent.md) left.

**How it shows.** An ordinary call without SRTP is answered and billed, and neither side hears anything.

**Cause.** The phone's packets have an address, a port and an SSRC of which its signalling shows none.

**Why the latch cannot fix it.** Such a stream is the same, byte for byte, as one that a stranger can send to each of our ports. Any rule that admits the one sends the call's audio to the other.

**What is left to try.** An end that has not been heard for some seconds could be offered an IPv6 anchor. That helps only a phone whose audio can use IPv6 although it did not offer that, and a muted phone would be moved for nothing. It was not built.

**Test.**

    go test -tags open ./internal/media/latch -run TestPlainAudioFromAnUnshownAddressAndPortIsHeard
