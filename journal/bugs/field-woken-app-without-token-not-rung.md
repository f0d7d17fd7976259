# A woken app without its token was not rung

**Fixed.**

**How it showed.** A pushed app registered before its system had given it the token. It got 200, but no INVITE.

**Cause.** The call waited only for contacts that had a token.

**Fix.** While a mobile is awaited, any device of that phone which registers without a token is rung, whether or not it has an instance. The call stores which devices have had their turn, so that an heir does not ring a desk phone again that has refused. The wait ends if the token has gone.

**Rejected.** Remembering the mobile's instance would miss an app that has none.

**Test.** `TestMobileThatWakesWithoutItsTokenIsRung`. The script is `test/repro/field-woken-app-without-token-not-rung`.
