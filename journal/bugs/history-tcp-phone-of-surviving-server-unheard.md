# After an outage, a Linux phone on TCP whose server survived is unheard for as long again. Its held call is lost, and it cannot call 911

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the emergency call gets no response in its 32 s. In most runs the held call is also ended as `vanished`, although its phone is still there. In the control, which has one more fault, both work.

**Cause, as read in the code:** probably the phone's TCP has backed off. Only an heir sends the ICMP hints that end that, and only it tells calls that the connection is stalled: watchForBackOff (internal/sip/transport/outage.go) is called from arrival.serve alone. This may also be the silence of 10.9 s in journal/bugs/long-outage-in-two-sites.md, which ended 51 s after the outage began, as TCP would try again.

**Test.** [The script](../../test/repro/history-tcp-phone-of-surviving-server-unheard) has the steps, and is expected to fail.
