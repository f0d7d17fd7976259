# Guessers locked a working phone out at every server but its own

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** While six hosts guessed at an extension, its registered phone got 403 at a second service address.

**Cause.** Each server trusted only the sources that had logged in there, and those of the bindings that it had inherited.

**Fix.** Before a server refuses a request as throttled, it reads the extension's registrations and trusts their sources. It does so whatever the password, and for unknown extensions too, so the delay gives nothing away.

**Test.** `TestGuessersLockOutNoPhoneThatIsRegisteredElsewhere`. The script is `test/repro/phones-guesser-locks-out-at-other-server`.

**Cost.** A throttled request with a valid nonce costs a read of the ledger: at most 5 a second for one address and port after the first 50, and 1,000 a second in all. Past that it is refused unread, as before. Each request with credentials has its extension looked up in the directory twice.

**Rejected.** Reading the registrations when guesses fail does not help a phone whose neighbour behind the NAT guesses at other extensions.
