# A supervisor that holds during a prompt is not hung up on when it loses its permission, and hears the call again when it resumes

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** It gets no BYE, and then hears 5 s of the customer.

**Cause.** internal/call/script/script.go move suspends the Play, and internal/call/supervisor/supervisor.go looks at the permission only in Next, after the WaitFor that follows.

**Fix.** A prompt that stands before a deadline, a check or a hang-up is now a `script.Mention`, which a hold ends. That replaced two special cases, which knew only of a hold that had begun earlier.

**Test.** `TestAHoldInAPromptPutsNothingOff`. [The script](../../test/repro/centre-holding-supervisor-keeps-permission) has the steps.

**Cost.** A supervisor that holds misses the rest of the mode's name.
