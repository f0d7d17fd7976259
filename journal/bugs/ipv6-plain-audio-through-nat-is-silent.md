# A call that signals over IPv6 was silent if its plain IPv4 audio passed a NAT that changes ports

**Fixed.**

**Who found it.** It is what [an earlier fix](ipv6-audio-from-other-address-is-silent.md) left.

**How it showed.** An ordinary call without SRTP was answered and billed, and neither side heard anything. In an emergency call, a stranger who sent to all our ports could take the audio.

**Cause.** The phone's packets have an address, a port and an SSRC of which its signalling shows none.

**Fix.** That of [a pool of NAT addresses](field-nat-pool-silences-call.md). This page once said that the latch could not fix it, since a stranger's stream is the same byte for byte. That holds at one port, but a stranger has to send to many, and gives himself away at those that have no call.

**Test.** `TestPlainAudioFromAnUnshownAddressAndPortIsHeard` and `TestASweeperDoesNotGetTheAudioOfASilentEnd`
