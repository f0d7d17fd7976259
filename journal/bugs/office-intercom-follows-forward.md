# An intercom call followed the phone's own forward to a carrier

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** A phone answered an intercom call with 302, and its mobile was rung.

**Cause.** Only provisioned forwards asked whether the call was an intercom call.

**Fix.** A redirection fails an intercom call with 480.

**Test.** `TestAnIntercomCallIsNotDiverted`.

**Cost.** None.
