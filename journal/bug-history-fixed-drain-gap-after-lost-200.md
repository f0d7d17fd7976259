# One lost 200 cut the audio in a drain

**Found by** a model that tested calls against the promises and had written none of the code.

**How it showed.** With fixed addresses, a phone accepted its new anchor in a drain and sent there. The first copy of its 200 was lost, and the other end heard nothing for 510 ms.

**Cause.** The onward anchor gets no orders until that 200 has reached the owner.

It is open.

**Test.** `test/repro/history-fixed-drain-gap-after-lost-200`.
