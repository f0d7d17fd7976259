# The emergency webhook was not signed

**Found by** a model that tested the API and had written none of it.

**How it showed.** Anybody who knew the URL could forge an alert, and the tenant's token was shown the URL.

**Cause.** There was no secret to sign with.

**Fix.** A tenant's `emergency_webhook_secret` signs each POST as call records are signed. It cannot have a default, since the receiver must know it. A tenant's token is no longer shown the URL.

**Test.** `TestAlertIsSigned`, `TestNullClearsASecretOrIsRefused` and `TestATenantIsSentNothingOfAnother`.

**Cost.** One more field of a tenant.
