# A waiting emergency alert kept to a webhook that had been corrected

**Found by** a model that tested the product, as a lead that it had no time to try. It was confirmed in the code and by a unit test, and not on running servers.

**How it showed.** An alert whose `emergency_webhook` was wrong went on failing for 10 minutes after the operator had corrected the URL or its secret, and was then dropped.

**Cause.** The owner read the tenant's settings once, before the first try.

**Fix.** It reads them at each try, and stops if the webhook has been removed.

**Test.** `TestAWaitingAlertGoesToACorrectedWebhook`.

**Cost.** None.
