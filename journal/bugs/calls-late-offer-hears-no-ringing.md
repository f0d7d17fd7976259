# A caller without SDP heard nothing while its callee rang by 183

**Found by** a model that tested calls and had written none of their code.

**How it showed.** The caller had only 100 Trying, although the carrier had sent 183 with SDP.

**Cause.** A 183 counted only if it answered our offer, and our INVITE had none.

**Fix.** A provisional response with SDP to an INVITE without any counts as ringing, so the caller gets 180.

**Test.** `TestCallerWithoutAnOfferIsToldOfEarlyMediaAsRinging`, and `test/repro/calls-late-offer-hears-no-ringing`.

**Cost.** None. The caller plays its own tone and does not hear the callee's, since no audio is agreed before the answer.
