# In an outage, a carrier whose router loses its ARP entry is taken to have hung up then. The bill is short, with no doubt

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested records under faults and had written none of it.

**How it showed:** the call is billed 10 s short, with a `doubt_ms` of 0. In the control it is as short, and has a doubt that covers that.

**Cause, as read in the code:** Witness (internal/server/health/witness.go) takes a stop for the end's own if other audio to the same address goes on: heardAddress.noteAudio clears the suspicion whoever sent that audio. That holds only if all ends share one ARP entry.

**Test.** [The script](../../test/repro/history-second-routers-arp-bills-short) has the steps, and is expected to fail.
