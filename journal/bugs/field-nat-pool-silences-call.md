# A phone whose audio left its NAT by another address than its SIP had silent, billed calls

**Fixed.**

**Who found it.** A model that tried what real networks do.

**How it showed.** Behind a carrier-grade NAT or two uplinks, 0% of the audio passed in both directions, to 911 too. The call stayed up and was billed.

**Cause.** The latch considered only the IP addresses of the signalling and the SDP.

**Fix.** [Any address may be latched while no named one is](../audio-from-another-address.md). A call whose end can neither be heard nor sent to is cleared unbilled.

**Test.** `unnamed_test.go` in `media/latch`, `sweepers_test.go` in `media/relay`, `TestACallWhoseEndIsNeverFoundIsClearedUnbilled`, and [the script](../../test/repro/field-nat-pool-silences-call).
