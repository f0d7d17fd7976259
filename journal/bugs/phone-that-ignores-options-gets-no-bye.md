# A phone that ignores OPTIONS got no BYE for 32 s or more after its fixed address was lost

**Fixed** for a phone that responds to OPTIONS or to an empty INFO.

**Found by** a model that ran the lab with fixed addresses, 1% loss and a lost rack.

**How it showed.** A carrier hung up 0.1 s after the phone's server was lost. When the run ended 45 s later, the phone was still in its call, and there was no record. That phone had the quirk `ignores_options`.

**Cause.** The heir sends to such a phone from another address, which a NAT would not admit. So the phone counts as having no connection until it responds there. Its response to the takeover's re-INVITE usually settles that, but the carrier's BYE may come before that has arrived. The phone then got only OPTIONS, and our BYE and the record waited 32 s for it to reconnect.

Each outage starts that time again. The logs have a common stall 27 s after the loss, which fits the 45 s. They do not have the call's messages.

**Wrong guesses.** The pulses for silent ends were suspected, since the phone held the call. The story fails without a hold too, and on a8319ee8. The rule is already in ca0c8924. I also read the muting of anchors and the sweep of a lost server's calls for nothing.

**Fix.** When OPTIONS has had no response on a guessed flow for 1.5 s, an empty INFO takes its place for 0.9 s, and so on in turns. Sending our BYE after 2 s would be simpler. But a phone behind a NAT that comes back later could then no longer be asked whether it had hung up.

**Cost.** A phone that cannot be reached gets about two datagrams a second while its bill is open.

**What is left.** A phone that responds to neither request still cannot be told from one behind a NAT, and waits as long. The briefest outage still starts the 32 s again.

**Test.** `TestPhoneThatIgnoresOptionsIsClearedAfterItsFixedAddressIsLost`. Of 60 stories like it, with random times and at most one lost datagram, 14 failed before and none after.
