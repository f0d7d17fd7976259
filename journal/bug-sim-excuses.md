# The simulation's judge had gained excuses as seeds failed

**Found by** a model that read the checks and had written none of them.

Four excuses that had come in after a failing seed were taken out together, and 5,000 harsh and 2,500 drain seeds from 9900000 were played. The others were only read.

| Excuse | Without it | Verdict |
|---|---|---|
| A probe may trail the BYE from another address | No seed failed | **Taken out.** It follows from nothing, and hid [an open bug](bug-sim-request-overtaken.md). |
| A callee times out, because the save of its answer was still waiting when an outage of 30 s began (harsh 9016408) | No seed failed, not even that one | Kept. The brief promises nothing without a majority, and lets no server send then. An outage can begin between any 200 and its ACK, so no order of sending and saving avoids it. |
| The same, when the ACK waits for a caller's late answer that the network lost (harsh 9036199) | The same | Kept. That ACK must carry the caller's answer. |
| A BYE is no evidence for 4.5 s after its address has moved | Six drain seeds had bills 1.0 to 1.8 s short | Kept, and **not proved**. After a crash, a refusal or the return of a fixed address, the BYE may be a late copy. After a plain drain at most one copy is lost, but a new holder does not tell these apart. |
