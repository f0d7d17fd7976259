# A silent caller loses a menu's greeting and keys

**Open. Found by** a model that tested the product as carriers and phones use it, and had written none of the code.

**How it shows.** With no fault, an outside caller who listens to a menu in silence hears its greeting begin again twice, and has its keys refused or lost. The script saw this: the first hears the greeting start again after 11.6 s and after 13.9 s. The second is told to enter the number again. The third's keys have no effect at all.

**Cause.** Audio.refuge in internal/call/leg/cut.go moves a silent carrier even while a script plays to it or waits for keys. The new anchor begins the prompt anew, and reports a Gap that makes all keys suspect for 3 s (internal/call/script/keypad.go). The former anchor gets its Spec before Script.direct (AnchorsIn, internal/call/call.go), and so collects no keys. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/office-silent-caller-loses-greeting-and-keys`, which is expected to fail.
