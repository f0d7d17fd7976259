# A codec that the phone lacked was accepted

**Found by** a model that tested calls against the promises and had written none of the code.

**How it showed.** A carrier's change to G.729 crossed a phone's re-INVITE without SDP, and got 200. The call stayed up, silent both ways.

**Cause.** The offer in our 200 becomes the phone's `Local` before it is answered. `Session.Wants` is then nil, which `Session.Answer` takes for no peer.

It is open.

**Test.** `test/repro/field-codec-accepted-beside-late-offer`.
