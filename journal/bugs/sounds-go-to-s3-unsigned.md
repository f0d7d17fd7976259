# Sound goes to S3 unsigned when the machine's role fails

**Fixed.**

**Who found it.** A model that reviewed the code and had written none of it.

**How it showed.** Against a mock, the error was "Access Denied", which blames the bucket.

**Cause.** The library's chain of credentials drops each source's error, and goes on anonymously.

**Fix.** Without a key no request is sent, and the error has the answer of the role.

**Test.** `TestWithoutKeysOfItsOwnABucketUsesTheMachinesCredentials`.
