# After a drain, a phone took the old owner's 200

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/drain-old-reply-follows-the-claim`.

**How it showed.** A caller on TLS was out of reach for 6 s while its call was handed over. It took epoch 1's 200 after epoch 2 had confirmed the callee's hang-up. A large run had a late 202 after a site's drain, which was not traced.

**Cause.** Only a takeover asked what was undelivered.

**Fix.** An owner hands a call over only once the holders of all addresses from which it has written have nothing left. See [one barrier between owners](../one-barrier-between-owners.md).

**Test.** `TestACallIsHandedOverOnlyOnceEachHolderHasAnsweredForItsLastMessage` and `model/delivery.pml`.
