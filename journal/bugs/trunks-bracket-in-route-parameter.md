# A bracket in a URI's parameter destroyed the URI

**Found by** a model that tested phones and carriers on TCP and TLS and had written none of the code.

**How it showed.** `<sip:IP;lr;peer=[2001:db8::1]>` became `<sip:[2001:db8::1]>`, so a carrier's proxy was left out of the dialog.

**Cause.** sipgo takes the first bracket of a URI without a user for the start of the host.

**Fix.** Such a URI is given an empty user before sipgo reads it, in the request line, in every address header and in stored routes.

**Test.** `TestBracketsAfterTheHostStayWhereTheyAre`. The script is `test/repro/trunks-bracket-in-route-parameter`.

**Cost.** One search for a bracket in each address header.
