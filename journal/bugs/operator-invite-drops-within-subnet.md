# `invite` dropped `within_subnet` and `flap_window`

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** A server that was added in AWS lacked the setting without which a lost zone's calls stay silent.

**Cause.** The invitation emptied the section `addresses` and copied two settings back, so each later one was lost.

**Fix.** It copies the section, and clears what is each machine's own.

**Test.** `TestAnInvitedServerMovesAddressesAsTheOthersDo`. The script is `test/repro/operator-invite-drops-within-subnet`.
