# A phone that has learnt its public address gets no keep-alives

**Found by** a model that tested phones and carriers and had written none of the code.

**How it showed.** Twenty UDP phones behind NAT put their public address in Via and Contact. They got no OPTIONS, and none rang 40 s later.

**Cause.** A binding counts as behind NAT only if its last REGISTER shows a private address.

It is open.

**Test.** `test/repro/phones-public-via-loses-nat-mapping`.
