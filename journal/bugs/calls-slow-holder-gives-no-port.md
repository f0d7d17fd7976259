# A call got no port from a server that took over 300 ms to answer

**Fixed.**

**Who found it.** A model that tested overload saw 911 get 503 with two thirds of the ports unused. Another read the code for the cause. That run was not repeated.

**How it showed.** In the simulation, with 400 ms between servers, a call to a phone on another server did not ring.

**Cause.** The owner asked again every 300 ms under a new ticket, and threw away the answers to the earlier ones. The leg also began a new series each second, and every request reserved a port.

**Fix.** A leg has one request at a time, and its tries share a ticket, so the first answer counts.

**Test.** `TestACallGetsItsPortFromAHolderThatAnswersLate`.

**Cost.** None. A slow holder still reserves a port for each try that was sent before its first answer came.
