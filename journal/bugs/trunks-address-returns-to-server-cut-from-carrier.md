# A trunk returned to a server that was still cut from its carrier

**Fixed.** [Fixed addresses](fixed-trunk-stays-with-server-cut-from-carrier.md) were another bug.

**Who found it.** A model that tested the trunks, and had written none of them.

**How it showed.** The trunk's address moved, and went home 20 s later. Four of four emergency calls then got no answer.

**Cause.** Only held addresses were judged, so the fault ended with the move.

**Fix.** The server remembers the trunks that it has lost, and probes their carriers from any address that it holds. It stays on probation, with a trouble, until they answer, or the trunk is deleted or down elsewhere too.

**Test.** `TestAServerThatHasLostACarrierAsksForWorkOnlyOnceThatAnswersIt`, and `test/repro/trunks-address-returns-to-server-cut-from-carrier`.

**Cost.** A server that is left without an address cannot probe. It gets work only for want of a better server, until it is restarted. A restart or a fence during the cut brings one more trial.
