# One record in 22,000 did not match its call

**Found by** the benchmark of calls a second, while [the fixes' cost](../cost-of-the-fixes.md) was measured.

**How it showed.** At 2,000 calls a second, with no fault and no takeover, the benchmark's check refused one record, in one of six runs. Six runs of c33e5c9 had none. The record itself was not kept.
The check wants the bill to be no more than 1 ms shorter than the caller's own time from the 200 to its BYE.

**Cause.** It came with dating a message by its arrival at the machine. The reader took the date from one reading of the clock, and the datagram's age from a second. A thread that was put aside between the two
dated the message too early by that time, and a BYE that is dated early shortens the bill. Connections had the same order. This was found by reading, and is the only cause found; that it made that one record cannot be proved.

**Fix.** One reading gives both the date and the age. For connections the order is turned round, so that a pause can only date a message nearer to its reading.

**Test.** `TestAReaderThatIsInterruptedDatesNoDatagramBeforeItsSending`. With twice its present count of datagrams it failed 5 of 5 runs without the fix, with errors of up to 5.3 ms.
On four crowded cores at 300 calls a second, 24,600 records before the fix and 24,600 after it were all right, so that load does not show it. With the fix, 284,596 records at 1,500 to 3,500 calls a second were all right.

**Cost.** None.
