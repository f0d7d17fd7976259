# After a drain with fixed addresses, a call with a muted phone was billed only until the drain

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** The phone's stack gave 200 to OPTIONS for any dialog. A call of 22 s was billed 2.7 s.

**Cause.** Such an end's BYE may go to the address that is gone, so probes stand in for it. The stack was tested only after the call. All its answers were then discounted, and nothing else was left.

**Fix.** The stack is tested at once, by one OPTIONS with a wrong tag. If it accepts that, each probe is a re-INVITE, as for an end that ignores OPTIONS.

**Test.** `TestMutedEndThatHasLostItsAddressAndAcceptsAnyOptionsIsBilledInFull`. The script is `test/repro/history-fixed-drain-bills-listener-short`.

**Guessed wrongly.** The first fix let the 200 to our BYE prove the whole length. An end that has hung up may give that too, and would have been billed too long.

**Cost.** Such an end gets a re-INVITE every 0.7 s while it is silent, until it sends a request. So does one whose stack knows its dialogs by Call-ID alone.
