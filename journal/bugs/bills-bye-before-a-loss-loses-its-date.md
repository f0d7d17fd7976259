# A BYE that the owner already had lost its date when the phone's server died

**Found by** a model that tested bills and had written none of the code.

**How it showed.** A call of 10.3 s was billed 6.2 s, with a doubt of 4.8 s.

**Cause.** A BYE on a connection was judged by whether its end was in touch when the bill closed, and not when the BYE came.

**Fix.** A fault no longer counts against a request that came before it, within the 0.5 s to which faults are dated. The script's call is billed 10.5 s, with no doubt.

**Test.** `TestFaultAfterAByeTakesNothingBack` in `internal/call/liveness`.
