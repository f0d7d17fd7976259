# With slow disks, an end can miss its re-INVITE after a takeover

**Open.**

**How it shows.** A server is lost while two of three members take 2 s for a sync. In more than half of the lab runs, one to three of about 150 ends got no re-INVITE from the heir. Their audio was back, and the calls went on.

**Cause.** Three ends of one run were looked at, by their records and the code.

- Two were callees whose answer the lost owner had not saved. The heir found their calls ringing, and saved the answers 4 s after its claim. They had no re-INVITE in the 10 s that followed, so it seems that none is due to a leg that an heir takes over while it rings. Slow disks only widen that window.
- One was a carrier in a saved call, which ended 7.7 s after the claim. A re-INVITE waits for its turn and for a save, and a save then takes 4 s or more. It was probably only late. The judge allows 5 s, however slow the disks are.

**Test.** `stayline lab run scenarios/slow-disks.yaml`, by `missing_reinvites`.
