# A supervisor that holds during a prompt is not hung up on when it loses its permission, and hears the call again when it resumes

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed:** It gets no BYE, and then hears 5 s of the customer.

**Cause, as read in the code:** internal/call/script/script.go move suspends the Play, and internal/call/supervisor/supervisor.go looks at the permission only in Next, after the WaitFor that follows.

**Test.** [The script](../../test/repro/centre-holding-supervisor-keeps-permission) has the steps, and is expected to fail.
