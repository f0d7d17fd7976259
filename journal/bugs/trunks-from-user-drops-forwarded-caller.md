# `from_user` dropped a forwarded caller's number

**Found by** a model that tested trunks and had written none of the code, and again by one that played carriers.

**How it showed.** A mobile to which a desk forwards showed its own office for every caller. A feature server got only the account.

**Cause.** The account replaced the From that had the caller. P-Asserted-Identity had the tenant's number, for the bill, and went only to carriers.

**Fix.** Where the account displaces the caller, P-Asserted-Identity has the caller. The account and Diversion say who pays. A hidden caller stays unnamed. A trunk that signs keeps the tenant's number, since the signature is for that.

**Test.** `TestAForwardedCallerIsAssertedWhereFromHasTheAccount`. The scripts are `test/repro/trunks-from-user-drops-forwarded-caller` and `field-account-in-from-loses-forwarded-caller`.
