# A host that fell silent after its challenge held a call for 32 s

**Found by** a model that tested calls and connections, and had written none of the code.

**How it showed.** A carrier answered an INVITE with 100 and 407, and ignored the one with credentials. The spare trunk was tried after 32 s, where the manual says 4 s.

**Cause.** The 100 ended the wait for a first response, and the next transaction did not begin it again. The same held after a 422.

**Fix.** The INVITE keeps its patience, and each of its transactions gets that anew.

**Test.** `TestAHostThatIsSilentAfterItsChallengeIsPassedOver`, and `test/repro/trunks-silent-after-challenge-waits-32-s`.

**Cost.** A stored INVITE has one more field, which older releases ignore.
