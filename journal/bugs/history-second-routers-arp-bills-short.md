# A second router's lost ARP entry was taken for a hang-up

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/history-second-routers-arp-bills-short`.

**How it showed.** A call of 20 s was billed 10 s with no doubt.

**Cause.** Any other audio to the address cleared the suspicion of a cut.

**Fix.** Where ARP may have run out, only audio from the same host clears it. The bill stays, and its doubt covers the true length. Nobody could know more: from the moment at which the router gave the address up, no packet of the carrier reached any server, so a hang-up then and one 10 s later leave the same evidence. A server without a lease must not answer ARP, since an heir may have the address.

**Test.** `TestAudioFromAnotherHostDoesNotShowThatARouterStillKnowsTheAddress`.

**Cost.** More ends that fall silent over 2.5 s into an outage get a doubt.
