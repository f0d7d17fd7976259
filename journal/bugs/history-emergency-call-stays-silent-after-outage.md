# An emergency call that a UDP phone dials in an outage of the store is not placed when that ends, but up to 16 s later, or never

**Fixed.**

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the phone gets no response of any kind, and the emergency service is never rung. In the control it is rung as the outage ends. A caller who waits gets through with the last copy, after 31.5 s. If anything loses that one datagram, the call ends with 408, as four did under load. That may be the one in journal/leads-bills.md.

**Cause:** Edge.screenNew (internal/server/edge/screen.go) sends the challenge at once although the server is suspended, so the gate drops it. Nothing keeps the INVITE, as Router.keepForReplay and the admission queue do for other requests, and nothing repeats the challenge.

**Fix.** A suspended server keeps each challenge or refusal that it gives over UDP, and sends each call's last one as the outage ends. Those of emergency calls are kept apart, and go first.

**Test.** `TestCallThatWasNotChallengedInAnOutageRingsAsThatEnds`, and [the script](../../test/repro/history-emergency-call-stays-silent-after-outage).

**Cost.** Two bounded lists of responses take memory during an outage.
