# INVITEs that TCP had held back rang after an outage

**Found by** a model that tested calls against the promises and had written none of the code.

**How it showed.** In a 38 s outage of the store, a carrier on TCP sent four INVITEs and gave them up. Three rang their phones about 35 s late.

**Cause.** The gate lets no TCP ACK out, so the carrier's kernel holds back all that follows its first time-out. Those bytes are dated from their arrival after the outage.

It is open.

**Test.** `test/repro/history-old-invite-rings-over-tcp`.
