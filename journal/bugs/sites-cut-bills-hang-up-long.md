# A party that hung up behind a cut link was billed until its server's fence

**Found by** a model that tested bills and had written none of the code.

**How it showed.** Two calls were 1.5 and 1.8 s too long, with no doubt.

**Cause.** Calls heard of the cut only if the signalling link had been found broken, which takes up to 2.6 s. The audio link had the server replaced sooner.

**Fix.** When a running server is set aside, the fault dates from when its audio link fell silent. The script's calls are now 0.1 and 0.4 s short, with a doubt of 2.6 s.

**Test.** `TestAServerThatIsSetAsideForItsAudioLinkWasCutOffSinceThatFellSilent` in `internal/server/health`.
