# A call with a good signature is shown as forged if another Identity header, in compact form, comes before it

**Open.** Rank 2. No fix has been finished.

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed:** the phone gets `verstat=TN-Validation-Failed`, and the record says `malformed`.

**Cause, as read in the code:** internal/sip/shaken/passport.go, Verify stops at the first header that it cannot read, and ignores that header's `ppt`.

**Test.** [The script](../../test/repro/field-second-identity-fails-good-call) has the steps, and is expected to fail.
