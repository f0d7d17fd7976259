# A phone's passed header was lost after a forward or a redirection

**Found by** a model that tested trunks and had written none of the code.

**How it showed.** A trunk that lists X-Case did not get it unless the phone had dialled that trunk's own route.

**Cause.** A phone's headers were kept only if a trunk of the first target listed them.

**Fix.** They are kept if any trunk lists them. Only a call whose phone sends such a header has larger saves.

**Test.** `TestARedirectionKeepsItsMaddrAndTheCallersHeaders`. The scripts are `test/repro/trunks-pass-headers-lost-on-the-way` and `test/repro/field-passed-header-lost-on-the-way`.
