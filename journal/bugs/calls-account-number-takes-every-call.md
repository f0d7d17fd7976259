# The account's own number took all of a trunk's calls

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** Where a trunk's username is one of the public numbers, calls for all its other numbers ring that number's tenant.

**Cause.** call/admit.go route gives routing.Inbound the Request-URI's user first, even where that is only our own Contact.

**Fix.** When the Request-URI is the Contact that the trunk registered, To is read first.

**Test.** `TestTheRegisteredContactIsNoDialledNumber`. The script is `test/repro/calls-account-number-takes-every-call`.
