# A trunk's `codecs` cost a call its second offer

**Found by** a model that tested trunks and had written none of the code.

**How it showed.** With `codecs: [g722, pcma]`, a phone with G.722 and PCMU could not reach a destination that has only PCMA, 911 among them.

**Cause.** The list took PCMU out of the first offer, and the second was judged by what a mixer could convert from that offer, not from what the caller has.

**Fix.** The same as for [the loop](trunks-codecs-and-488-loop-emergency-call.md): the second offer is built from the caller's codecs, and then compared.

**Test.** `TestATrunksCodecsHoldOnEveryWayOfACall`. The script is `test/repro/trunks-codecs-cost-the-second-offer`.
