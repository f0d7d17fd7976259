# A phone that has learnt its public address gets no keep-alives

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** Twenty UDP phones behind NAT put their public address in Via and Contact. They got no OPTIONS, and none rang 40 s later.

**Cause.** Only bindings whose last REGISTER showed a private address were kept alive.

**Fix.** Every binding on UDP is. Remembering the earlier private address would not have been enough: a phone can learn its public one from STUN or from the challenge, before its first binding.

**Cost.** A quiet phone with a public address gets an OPTIONS every 20 s too.

**Test.** `TestEveryPhoneOnUDPIsKeptAlive` replaces a test that required the old rule. The script is `test/repro/phones-public-via-loses-nat-mapping`.
