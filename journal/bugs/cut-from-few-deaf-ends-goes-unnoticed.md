# A cut from one or two ends that ignore OPTIONS goes unnoticed

**Open.**

**Who found it.** A model that read the journal, and had written none of it.

**How it shows.** No end of the cluster answers OPTIONS, and fewer than three send audio to an address. If its server is cut off from them, their calls stay silent.

**Cause.** The only evidence is audio that stops, and a phone that is muted or suppresses silence gives the same.

**What was tried.** Giving the address up when one end stops. The test below then passed, and so did the simulation's stories in which nobody may be replaced.
It was not adopted: the test's input is exactly that of a muted phone, so each pause of 2.5 s would move an address and make a sound server unfit.

A re-INVITE, which every end answers, could serve as the probe. That was not built.

**Test.**

    go test -tags open ./internal/server/health -run TestAnAddressWhoseOnlyEndIgnoresProbesIsGivenUpInACut
