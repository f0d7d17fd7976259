# Any crash or drain reset a TLS 1.2 connection with a CBC cipher

**Found by** a model that listed the specification's promises and had written none of the code. The manual named it as an exception.

**How it showed.** Such a phone could not be rung after one crash until it reconnected, which took baresip up to 383 s.

**Cause.** Only AEAD ciphers had a record layer of our own. The others stayed inside `crypto/tls`, which gives up no keys.

**Fix.** `tlsrecord` protects AES-CBC records too. That covers every suite that the server offers, so no connection stays with `crypto/tls`, and the cases for one are gone from the transport and from the audit.
Padding is checked without a branch, and a bad record costs as many blocks of SHA-1 as a good one. The timing was not measured.

**Test.** `TestEverySuiteMovesBetweenAnyTwoReads` now takes every suite of `crypto/tls`, and `TestConnectionsGoOnAfterACrashAtEveryStep` and `FuzzAgainstCryptoTLS` have a CBC one. `TestAnOldCipherMovesToo` and `TestCBCTakesPaddingOfAnyLengthButOnlyIfItIsSound` are new.
Three tests that required the reset are gone.

**Cost.** These connections now wait for marks like all others. A server of the last release cannot take one on, and resets it.

**Rejected.** Refusing CBC would shut out the older desk phones that know nothing else.
