# The desk was not told who had called 911 through a feature server

**Found by** a model that tested calls and had written none of their code.

**How it showed.** The carrier got the phone's location, but the desk and the webhook got only the tenant's main number.

**Cause.** The location took a feature server's From for the calling phone. The alert did not, and took the call for an outsider's.

**Fix.** Both ask `callingPhone`.

**Test.** `TestAlertNamesThePhoneThatAFeatureServerCallsFor`, and `test/repro/calls-emergency-alert-omits-extension`.

**Cost.** None.
