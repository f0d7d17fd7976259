# A transfer to a ringing colleague failed if the colleague was dialled without SDP

**Found by** a model that checked a record of calls under load and had written none of the code.

**How it showed.** The NOTIFY said 481, and the colleague never heard the caller.

**Cause.** The ringing call could be given away only once the transferor had described its audio there, which a late offer does after the answer.

**Fix.** That condition is gone. The transferor's audio plays no part, since the callee's offer is answered for the transferee.

**Test.** `TestTransferToARingingCallThatWasDialledWithoutAnOffer`. The script is `test/repro/history-late-offer-transfer-refused`.

**Cost.** None.
