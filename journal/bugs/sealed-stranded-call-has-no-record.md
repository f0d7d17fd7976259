# A sealed call that was live only on a returning disk got no record

**Found by** a model that was reading every user of a call's stored value, in order to make saves smaller.

**How it showed.** It was found by reading, and has not been shown on a real cluster. After `members force`, a call that is live only in a returning member's ledger should get a record with `server_lost`.
For a call with SRTP, or one in a menu or a queue, the member would log `a call of an old ledger cannot be read, and gets no record`.

**Cause.** Such a call is stored sealed. The archive gave the stored bytes straight to `call.Stranded`, without opening them.

**Fix.** The archive hands over the stored call, and `callstore.Stranded` reads it by the function that a claim uses. Nothing else reads a stored value.

**Test.** `TestASealedCallThatIsStrandedGetsARecord` in `internal/server/callstore`. With the bytes passed on unopened, it fails with `format version 255`.
