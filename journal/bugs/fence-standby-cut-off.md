# A healthy standby never replaced an heir that was cut off

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-standby-cut-off`.

**How it showed.** The active server crashed, its heir could not reach the phones, and the other standby did nothing.

**Cause.** A server that has never had an answer is believed only by one that knows that ends answer probes. A standby never had a phone, and the lost server's knowledge died with it.

**Fix.** That knowledge is now in each server's entry, and spreads to all that see it. Besides, an heir [gives up an address](fence-unannounced-address.md) at which nothing arrives though INVITEs leave from it, which needs no end that answers OPTIONS.

**Test.** `TestAStandbyKnowsFromALostServerThatEndsAnswerProbes` and `TestAnHeirThatDoesNotServeAnAddressGivesItUp`. The script's worst silence was 1,905 ms.

**Cost.** One more write for each incarnation, of the new field 62.

**What failed, or is left.** Once all standbys believe each other, they could replace each other in turn for as long as the way is cut for all. So a server that was itself replaced for a cut makes no such try until it is steady (`TestAServerThatCannotDoBetterReplacesNobodyUntested`).

A later trial had only idle phones on the lost server, and the heir kept the address. So probes to three of them now count like an INVITE (`TestAnAddressWhoseIdlePhonesAreSilentAfterATakeoverIsGivenUp`). At first the messages that adopted connections repeat passed for new ones, and hid the fault.
