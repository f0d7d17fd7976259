# A trunk's `codecs` did not hold for late and later offers

**Found by** a model that tested trunks and had written none of the code, and one that played carriers.

**How it showed.** A caller without SDP was offered only a codec that it lacked, and was cleared as it was answered, also on 911. After a transfer, or a re-INVITE without SDP, a carrier was moved to a codec outside its list.

**Cause.** Only first offers were widened for the list. A later offer with none of the listed codecs passed whole, and the answer to a re-INVITE without SDP added the peer's codecs after the list had been applied.

**Fix.** A caller without SDP gets no second offer, so where either trunk has a list it is offered the convertible codecs at once. That is not done for calls without a list: a caller that answered both laws would then need a re-INVITE to narrow them.
When a carrier would be asked for codecs that its list rules out, and a mixer could convert, the leg notes a refusal in its place. All that follows is what a real 488 already caused: the other end is asked, and then the call is converted. It costs one save.

**Test.** `TestATrunksCodecsHoldOnEveryWayOfACall` plays 72 combinations of list, codecs, direction and late offer, each through a re-INVITE without SDP, a takeover and a transfer. The scripts are `test/repro/trunks-codecs-not-converted-for-late-offer`, `field-codec-list-drops-late-offer-emergency` and `field-later-offer-ignores-codec-list`.
