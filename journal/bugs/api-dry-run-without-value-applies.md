# A dry run without a value made the change

**Found by** a model that tested the operator's tools and had written none of them, as a lead.

**How it showed.** `POST /v1/changes?dry_run` and `?dry_run=` changed the provisioning.

**Cause.** The API's library reads an empty value as a parameter that was left out, and so as false.

**Fix.** Every operation refuses a switch that has no value, with 400.

**Test.** `TestADryRunWithoutAValueIsRefused`, which failed before the fix. It has no script.

**Cost.** A program that sends an empty switch must send `false`, or leave it out.
