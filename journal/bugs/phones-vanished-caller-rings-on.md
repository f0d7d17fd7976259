# A callee rang for 3 minutes after its caller had gone

**Found by** a model that tested the phones' connections and had written none of the code.

**How it showed.** A TCP caller closed its connection while its outside call rang. The carrier got CANCEL after 180 s.

**Cause.** The caller was asked once, with OPTIONS. When that timed out it still had time to reconnect, and nothing asked again.

**Fix.** It is asked again until its 2 minutes are over, and the last question ends with them.

**Test.** `TestCalleeIsNotRungOnForACallerWhoseConnectionIsGone`. The script is `test/repro/phones-vanished-caller-rings-on`. It now measures 120 s.

**Cost.** None.
