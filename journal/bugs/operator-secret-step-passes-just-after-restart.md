# A step of the secret cut off a node that had just restarted

**Found by** a model that tested the operator's tools and had written none of the code.

**How it showed.** On the founder of a grown cluster, restarted while a member was down, `secret use` passed before the others had the new secret.

**Cause.** A node that has not read the store lists only the members in its own file, and the step checked only those.

**Fix.** The step is refused until the node has read the store.

**Test.** `TestNoStepOfTheSecretIsTakenOnANodeThatHasNotReadTheStore`. The script is `test/repro/operator-secret-step-passes-just-after-restart`.
