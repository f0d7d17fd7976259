# Call-backs repeated

**Fixed.**

**How it showed.** It was found by reading. A caller whose carrier sent 183 without a description was rung again if the agent hung up. A number that always got 403 took an agent's time again and again for 24 hours.

**Cause.** Only 180 or early media counted as having reached the caller, and nothing counted the tries.

**Fix.** Any 18x counts. The ticket counts refusals: they put it off for at least 10 s, 50 s and 250 s, and the fourth drops it as abandoned.

**Choices.** A 503, a silent trunk and a lack of lines are not counted, or a carrier's outage would drop every call-back within minutes. The waits grow for the same reason, since a 403 may mean only that the account's credit has run out.

**Test.** `TestACallerWhosePhoneMayHaveRungIsNotCalledBackAgain` and `TestACallbackThatIsAlwaysRefusedIsGivenUp`.
