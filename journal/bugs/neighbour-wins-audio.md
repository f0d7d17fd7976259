# Without SRTP, a neighbour behind the same NAT can win a call's audio

**Open.**

**Who found it.** A model that read the latch.

**How it shows.** A stream that begins as the call connects, 200 ms before the phone's, gets the call's audio.

**Cause.** Both come from the signalling's address, and neither from the port in the SDP. Swap the two senders, and the server sees the same packets. So no rule is right in both cases without a key.

**Test.** `go test -tags open ./internal/media/latch -run TestANeighbourWhoStartsFirstGetsNoAudio` is expected to fail.
