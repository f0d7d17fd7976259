# A callee that answered to a lost address waited 32 s for our BYE

**Fixed.**

**Who found it.** A model that read every end that timed out in a full-size run of `sites-fixed`.

**How it showed.** Of about 570 callees that answered in the 5 s after the site's loss, 14 got neither ACK nor BYE, and hung up after 32 s of silence. The two whose records were read belonged to a server whose loop stood for 5 s.
Their calls had not been saved as answered. The run kept no SIP of them, so the cause below is the one way to that outcome which we found.

**Cause.** The callee's 200 goes to the address that is gone, so the response to our CANCEL is the last that can come. The INVITE's timer is then set to run out at once. A call that is behind puts that off, and a stall then gave every timer its full 32 s again.

**Fix.** A timer that waits for no response is not restarted.

**Test.** `TestCalleeThatAnsweredToALostAddressIsClearedThoughItsCallStalls`.
