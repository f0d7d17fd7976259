# Ringing calls ring on

**Problem.** An heir used to cancel whatever rang, refuse the caller with 503, or ring the callees anew. A caller behind a menu is a saved call, and cannot be refused.

| Option | Why not, or why |
|---|---|
| Save each provisional response | One more write for nearly every call |
| Cancel, and ring again | The phone shows a missed call, and one that answers in the gap is cut off |
| **Repeat the stored INVITE** | Chosen. It has the same branch, so the callee takes it for a copy and repeats its last response, be that 180 or 200. |

This needs the INVITE's address, so it holds wherever addresses move. A call whose fixed address is lost is still cleared.
Only what a copy would not bring back is saved: early media, a reliable provisional response, and a leg that has left the hunt.

**Two wrong guesses**, both found by the simulation:

- *A stored INVITE has been sent.* An owner may die between the save and the sending, or refuse its caller with 503 because the save was late. The heir's copy then rang a phone for a caller who had gone.
  An heir that cannot rule that out sends a copy which rings nobody anew, and ends the call if no callee has the original.
- *An answer is timed by its arrival.* A 200 that was lost behind a slow save arrives only as a copy. The bill now has that stretch as doubt.

baresip and linphone, behind NAT, on UDP and TLS, ring once through a machine loss, and can answer in the middle of a freeze (`TestARingGroupRingsOnThroughFaults`).
Below cluster level 2 the old rule holds, since an older heir could not read what is stored for this.
