# A phone that signals over IPv6 is answered and billed in silence if its audio is IPv4 through a NAT

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested IPv6 and had written none of it.

**How it showed:** it is answered with an IPv4 anchor, all its packets are dropped as a stranger's, and neither side hears anything.

**Cause, as read in the code:** Side.audioOverIPv6 (internal/call/leg/family.go) chooses an anchor in another family than the signalling's, and Latch.fitsSignalling (internal/media/latch/latch.go) then knows no address that the phone's packets could have.

**Test.** [The script](../../test/repro/ipv6-audio-from-other-address-is-silent) has the steps, and is expected to fail.
