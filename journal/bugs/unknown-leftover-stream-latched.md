# A stream that a port's holder had never heard could be latched into a new call

**Fixed.**

**Who found it.** The model that wrote [the rules for streams that outlive their call](../latching.md#streams-that-outlive-their-call), which listed these exceptions.

**How it showed.** A call ended before its end was heard, the end began to send, and the port went to another call from the same IP address. That call's peer heard the old end. The same held for a dead holder's ends once half of the ports were in use, or four epochs later. A check also once saw a port used again 3.6 s after its last call, after a kill.

**Cause.** Both defences rested on memory: of the streams that a port had latched, and of the quarter that an epoch had. Past half of the ports, a holder took its predecessor's and resting ones as readily as any.

**Fix.** A holder keeps the next 16 ports of each address open. No end knows of them, so a stream that arrives there is a leftover, whatever its history. Such a port is replaced, or refuses that stream if there is no other. A holder also uses three quarters before its predecessor's, and all four before a port that rests.

**Rejected.** Refusing the address in an unheard end's SDP would cover a silent end too. But a carrier may send a new call's audio from that port, and the call would then be silent.

**Test.** `TestAStreamFromBeforeACallIsNoPartOfIt`, `TestAPortThatAStreamStillComesToIsGivenOutLast` and `TestAnHeirTakesItsPredecessorsQuarterLast` failed without the fix. The run that saw 3.6 s had no seed, and was not repeated.

**Cost.** The socket engine has 32 more open files for each address.

**What is left.** An unknown stream that is silent while its port listens, and begins just as the new call connects, is [a neighbour who starts first](neighbour-wins-audio.md). The first ports of an address that has only just come may not have listened yet. They are from its new quarter.
