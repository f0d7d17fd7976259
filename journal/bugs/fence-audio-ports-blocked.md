# A server whose audio ports were blocked kept its calls

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-audio-ports-blocked`.

**How it showed.** A firewall passed SIP and dropped audio. The server's calls stayed silent, and nothing was named.

**Cause.** The way to the phones was tested with OPTIONS alone.

**Fix.** It falls to the rule in [bug-fence-unannounced-address.md](fence-unannounced-address.md). An address is not served when three or more ends that should send have stopped within half a second of each other, no other has been heard for 1.5 s, and SIP has had a round trip since. An end that the last holder had heard counts too.

**Test.** `TestSilenceCountsTheEndsThatShouldSend` and `TestAServerWhoseAudioPortsAreBlockedGivesItsAddressUp`. The script's worst silence was 2,565 ms, and 2,822 ms with `--heir`.

**Cost.** Four times a second the server looks for one anchor on each address that has audio. If all the ends on an address really fall silent together, it is moved twice, as in a drain.

**What failed, or is left.** One or two ends look like a pause in speech, and ends that have never been heard look like calls without audio, so neither counts. A `fixed` address only has the trouble named.
