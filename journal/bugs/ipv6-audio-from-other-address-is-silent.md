# A phone that signals over IPv6 is answered and billed in silence if its audio is IPv4 through a NAT

**Fixed.**

**Who found it.** A model that tested IPv6 and had written none of it.

**How it showed.** it is answered with an IPv4 anchor, all its packets are dropped as a stranger's, and neither side hears anything.

**Cause.** Side.audioOverIPv6 (internal/call/leg/family.go) chooses an anchor in another family than the signalling's, and Latch.fitsSignalling (internal/media/latch/latch.go) then knows no address that the phone's packets could have.

**Fix.** For an end that signals over IPv6 and names a private IPv4 address, the latch also admits a steady stream from an address that signalling has not shown: from any port in an emergency call or with SRTP, and otherwise only from the port in the SDP. The named address always displaces such a source.

**Rejected.** A 488 would fail the emergency call, and both it and an IPv6 anchor would break the phones that reach the cluster without a NAT. Admitting any port in every call would let a stranger who sprays our ports hear it.

**Test.** `TestAnAddressThatSignallingCannotShowIsAdmittedOnlyAsAllowedAndGivesWay`. [The script](../../test/repro/ipv6-audio-from-other-address-is-silent) has the steps.

**Cost.** A stranger who sends to the anchor first could take such an emergency call's audio. An ordinary call without SRTP through a NAT that changes ports was [still silent](ipv6-plain-audio-through-nat-is-silent.md).
