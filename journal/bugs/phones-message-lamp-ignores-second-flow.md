# A message lamp was not lit over a phone's second flow

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** With fixed addresses, the server of a phone's newer flow was down. The phone rang, but was not told of a message.

**Cause.** Only the newest flow was used.

**Fix.** Every flow of the device gets the NOTIFY, and an answer on any ends [the errand](phones-message-lamp-lost-in-takeover.md). That also covers a flow that is silently broken.

**Test.** `TestMessageLampTakesAnyFlowThatWorks`. The script is `test/repro/phones-message-lamp-ignores-second-flow`.

**Cost.** A phone with two flows is told twice.
