# A revoked token kept its stream

**Found by** a model that tested the API and had written none of it.

**How it showed.** A token was still told of every new call on `/v1/history`, 15 s after its revocation.

**Cause.** The token was checked only as a request began.

**Fix.** A revocation ends every request of that token: a stream, a slow upload or a slow download.

**Test.** `TestARevocationEndsAnOpenStream`. The script is `test/repro/api-revoked-token-keeps-stream`.

**Cost.** None.
