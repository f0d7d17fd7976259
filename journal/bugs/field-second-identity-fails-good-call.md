# A call with a good signature is shown as forged if another Identity header, in compact form, comes before it

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** the phone gets `verstat=TN-Validation-Failed`, and the record says `malformed`.

**Cause.** internal/sip/shaken/passport.go, Verify stops at the first header that it cannot read, and ignores that header's `ppt`.

**Fix.** Headers whose `ppt` names another extension are skipped, and the others are checked until one passes.

**Test.** `TestAGoodTokenPassesWhateverComesBeforeIt`. [The script](../../test/repro/field-second-identity-fails-good-call) has the steps.
