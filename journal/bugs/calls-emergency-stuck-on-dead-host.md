# An emergency call waited for ever on a dead host

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** An emergency call waits in silence on a host that sent 100 Trying and died, and the spare trunk is never tried.

**Cause.** leg/outgoing.go proceeding clears GiveUp and the transaction's timer on any provisional response, and routing.emergencyTarget sets no ringing time, so nothing ever ends the attempt.

**Fix.** A host that has not rung in 8 s, or not answered in 45 s more, keeps the call while the next is tried beside it. The first answer wins. One that has not rung in 60 s is given up.

**Test.** `TestEmergencyCallGoesOnFromAHostThatDoesNotTakeIt` and `TestEmergencyCallKeepsASlowHostWhileItTriesTheNext`. The script is `test/repro/calls-emergency-stuck-on-dead-host`.

**Cost and what failed.** The emergency service can see two calls for a while. Cancelling the first was rejected, since a slow host may be the only one that works, and a queue would lose the caller's place.
