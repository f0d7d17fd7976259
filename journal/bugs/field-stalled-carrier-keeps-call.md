# A carrier that sent only 100 Trying kept the call from the spare

**Fixed.**

**How it showed.** A trunk's edge proxy answered, and the switch behind it was stuck. The caller heard nothing for 180 s, and the spare trunk was never tried.

**Cause.** Any response ended the wait for a host.

**Fix.** After 10 s with nothing but 100, the next trunk is tried beside it. The first to send 18x keeps the call, and the other is cancelled. A callee's refusal on the spare ends both. The stalled trunk's other hosts come last, since they may lead to the same switch. The two legs take one of the tenant's lines, or a tenant at its limit would never reach the spare.

**Rejected.** Cancelling the first is simpler, but loses a slow call that works today whenever the spare is down. Storing that a host has rung would cost a write for each outgoing call. So the INVITE is repeated twice before the spare is tried, and a host that rings repeats its 180 (RFC 3261 §17.2.1). That covers a takeover, and a 180 that UDP lost. The 10 s are a judgement, not a measurement: a little above an emergency call's 8 s, since a needless second try may ring the callee twice.

**Cost.** A carrier that rings the callee for 10 s and sends no 18x cannot be told from one that is stuck. The callee then gets the spare's call too.

**Test.** Those of `internal/call/stalls_test.go`. The script is `test/repro/field-stalled-carrier-keeps-call`.
