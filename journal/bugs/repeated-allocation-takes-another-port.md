# Each repeat of an allocation took another port

**Found by** a model that read the code, and had written none of it.

**How it showed.** In a unit test, two tries of one call got two ports. An owner repeats its request every 300 ms, so a late holder gave out up to ten for one leg, and kept them for a minute.

**Fix.** A holder remembers its last answers by the owner's ticket, and gives a repeat the same port. Repeats of an `Install`, which had no end, now slow from 300 ms to 1.2 s after the fifth and the tenth.

**Test.** `TestARepeatedAllocationGetsTheSamePort`. The slower repeats have no test of their own.
