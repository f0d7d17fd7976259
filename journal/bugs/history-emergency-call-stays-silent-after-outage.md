# An emergency call that a UDP phone dials in an outage of the store is not placed when that ends, but up to 16 s later, or never

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the phone gets no response of any kind, and the emergency service is never rung. In the control it is rung as the outage ends. A caller who waits gets through with the last copy, after 31.5 s. If anything loses that one datagram, the call ends with 408, as four did under load. That may be the one in journal/leads-bills.md.

**Cause, as read in the code:** Edge.screenNew (internal/server/edge/screen.go) sends the challenge at once although the server is suspended, so the gate drops it. Nothing keeps the INVITE, as Router.keepForReplay and the admission queue do for other requests, and nothing repeats the challenge.

**Test.** [The script](../../test/repro/history-emergency-call-stays-silent-after-outage) has the steps, and is expected to fail.
