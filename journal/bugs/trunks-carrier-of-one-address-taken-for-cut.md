# A carrier that accepts one address passed for a cut

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/trunks-carrier-of-one-address-taken-for-cut`.

**How it showed.** After a planned restart of a trunk's server, the one that had stood in moved the carrier's calls away, and kept the trouble `address_unserved`.

**Cause.** The carrier had answered its probes while it held the trunk's address. It expected the same from its own.

**Fix.** Answers to the trunk's address are forgotten when that leaves.

**Test.** `TestACarrierThatHasAnsweredOnlyItsTrunksAddressIsNotMissedFromAnother`.
