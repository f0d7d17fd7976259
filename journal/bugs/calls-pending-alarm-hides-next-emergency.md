# While one tenant's emergency webhook was down, a later emergency in the same call alerted nobody

**Fixed.**

**Who found it.** A model that tested emergency calls and had written none of it.

**How it showed.** Phones of two tenants talked, and each in turn transferred the call to 911. The second tenant's desk got no MESSAGE, and its webhook no POST.

**Cause.** A call had room for one alarm, which stays for up to 10 minutes while its webhook fails.

**Fix.** A call has an alarm for each tenant and caller, and a webhook's confirmation names its alert. A new try by the same caller replaces its unfinished alarm, so the desks are told again.

**Test.** `TestAnUnfinishedAlarmHidesNoLaterOne`. [The script](../../test/repro/calls-pending-alarm-hides-next-emergency) has the steps.

**Cost.** Below level 3 only the first alarm is stored, so a takeover loses a later one that is unfinished.
