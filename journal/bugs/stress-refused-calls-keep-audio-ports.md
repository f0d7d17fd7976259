# Calls that the store does not admit keep their audio ports for a minute

**Fixed.**

**Who found it.** A model that tested the cluster on stalled disks and had written none of it.

**How it showed:** with 100 audio ports, 40 calls got 503 in a stall of 6 s. Ten seconds later no call was up, their anchors were still taken, and a new call could get 503.

**Cause:** anchors are allocated before a call's first save, and installed after it. An owner removed only those that it had installed, and a relay freed only those. The same held for a leg that was given up before it had used its anchor.

**Fix.** A relay knows for which call it allocated an anchor. An owner frees the unused ones whenever a call leaves it.

**What remains.** An anchor whose allocation the owner never takes, because it died, had asked twice or had dropped the call, is freed after its minute.

**A wrong turn.** The script still failed after the fix, and so did its control. It counted the 16 free ports that each address keeps open.

**Test.** `TestCallThatIsRefusedForASlowStoreFreesItsAnchors`, `TestOnlyItsCallFreesAnAnchorThatWasNeverInstalled`, and [the script](../../test/repro/stress-refused-calls-keep-audio-ports).

**Cost.** One message for each such anchor on another server.
