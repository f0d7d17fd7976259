# A restart ended the retries of an emergency alert

**Found by** a model that tested the API and had written none of it.

**How it showed.** A tenant's emergency webhook was down, and the call's server was restarted after 35 s. The alert never came.

**Cause.** The call kept its alert for 32 s. After that the retries lived only in the server's memory.

**Fix.** The call keeps the alert, and stays in the store, until the webhook takes it or 10 minutes have passed.

**Test.** `TestAnHeirGoesOnWithAnAlertForTenMinutes`. The script is `test/repro/api-restart-drops-emergency-alert`.

**Cost.** While a webhook is down, an ended emergency call has its entry for up to 10 minutes. An heir may repeat an alert that was taken since the call's last save.
