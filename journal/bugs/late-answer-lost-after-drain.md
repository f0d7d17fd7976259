# A caller's late answer was lost with an address that its leg had left

**Found by** seed 912721 of the simulation.

**How it showed.** With fixed addresses, a carrier that had made no offer was answered as its address was drained. That address was then lost. Every ACK, with the answer, went there, and the call stayed silent.

**Cause.** The leg had already moved to the trunk's new address, so nothing told it of the loss, and it waited for the ACK.

**Fix.** A leg that leaves an address before its answer has come waits only 250 ms more, and then sends its re-INVITE. Doing that for every awaited ACK was tried first, and sent re-INVITEs to ends that had audio and needed none yet.

**Test.** `TestCallerWhoseAnswerGoesToAnAddressThatItsLegHasLeftIsAskedAgain`.

**Cost.** None.
