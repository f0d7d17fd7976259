# A trunk's registration ran out while the store took no writes

**Found by** a model that tested calls and had written none of the code.

**How it showed.** With the members' disks full, the carrier refused one refresh. No further REGISTER was sent, and 30 s later a call to 911 got 403.

**Cause.** A line did nothing while any write of its record was under way, and the refusal had changed the text of its problem.

**Fix.** Only a new epoch, Call-ID or Contact must be stored before it is used (`line.mayAct`). Any other write holds up no REGISTER and no probe.

**Test.** `TestATrunkStaysRegisteredWhileTheStoreTakesNoWrites`, and `TestNothingIsSentUnderAnEpochThatIsNotStored` for the other side. The script is `test/repro/calls-emergency-fails-as-trunk-lapses-in-stall`.

**Cost and what is left.** A trunk whose server is lost gets no new owner without a write, so its registration runs out in a long stall.
