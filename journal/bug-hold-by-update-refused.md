# A hold by UPDATE can get 488 while its end has yet to follow a change of codec

**Open.**

**Found by** `test/repro/history/offers.py`, which makes random offers, holds and transfers. It showed once.

**How it shows.** One end has changed its codec, and the other holds by UPDATE before it has had the re-INVITE that would make it follow. The hold gets 488, and the call goes on as it was.

**What was tried.** Nothing was built.

**Test.** `test/repro/history/offers.py`.
