# A refused INVITE's copy rang after a drain

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A full cluster gave an INVITE 503. Its server was drained, a late copy came, and the phone rang.

**Cause.** A refusal before admission was remembered only by the holder of the caller's address.

**Fix.** A server that hands an address on also sends its heir the ids of the calls that it has refused in the last 32 s.

**Test.** `TestCopyOfARefusedInviteRingsNobodyAfterADrain`. The script is `test/repro/history-503-then-rings-after-drain`.

**Cost.** Up to 800 KB of messages to each heir, after an overload.

**What is left.** The refusals of a server that crashes are lost. A copy that is then still on its way can ring. Storing each refusal would mend that, but a refusal must be cheap, and must work when the store does not.
