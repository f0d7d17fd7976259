# Two new secrets left a change that could not be finished

A model that tested the operator's tools and had written none of the code found this. `test/repro/operator-secret-change-stuck-on-two-secrets` shows it.

## How it showed

One node accepted another secret than the rest, and no command led on.

## Cause

The step did not compare the nodes' new secrets, and a new secret could never be replaced.

## Fix

A node's first new secret is refused if others have one and none has this. Until it is in use, `secret accept` replaces it, unless another node uses it already.

## Tests

`TestAStepWithAnotherNewSecretIsRefusedOrMended`.

## Cost

None.
