# A scope widened a read-only token

**Found by** a model that tested the API and the commands, and had written none of the code.

**How it showed.** A token made with `--read-only --scope read,listen` downloaded a message's sound.

**Cause.** Scopes replaced the flag, and only `write` was refused beside it.

**Fix.** `listen` is refused beside it too. A stored token does not say whether the flag was given, so earlier ones keep their scopes.

**Test.** `TestIssuingATokenWithScopes`. The script is `test/repro/api-scope-widens-read-only-token`.
