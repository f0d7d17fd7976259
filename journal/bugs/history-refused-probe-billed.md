# A proxy's refusal kept a bill running

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** An end had gone in an outage, and its proxy answered our probes with 403, 407, 480, 500 or 503. The bill was 15 to 23 s too long.

**Cause.** Every response counted as a sign of the end, but for a short list.

**Fix.** The list is the other way round (`showsEnd` in `call/leg/presence.go`). Only a response that the dialog itself must have given counts: 101 to 299, 488, 491 and 606. Any other to OPTIONS is followed by a re-INVITE, unless the end's audio flows. If that is refused too, the end is out of touch, and only proof counts for its bill. A refusal of our BYE proves nothing either.

**Test.** `TestProxysRefusalDoesNotShowThatAnEndIsThere`, and `TestSilentEndThatRefusesOptionsIsBilledInFull` for the other side. The script is `test/repro/history-refused-probe-billed`.

**Cost.** A silent end that refuses OPTIONS gets a re-INVITE every 30 s. One that refuses both keeps its call, since nothing tells it from a proxy, and is billed to its last packet or request.
