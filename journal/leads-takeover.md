# Leads on takeovers, imports and routing

| Lead | What was tried | Result |
|---|---|---|
| A restart forgets that a server was set aside. | In the lab, one of three servers lost 15% of its packets to the others for 70 s, and was restarted 12 s into that. | The run passed with no further gap. A new process waits 10 s for work, which outlasts every measurement of its links. |
| The time in which a hook fails counts as its usual time. | A test | [A bug](bugs/fence-failed-hook-lengthens-wait.md), fixed |
| Three muted ends keep servers unfit after a move. | Reading | An address whose ends are all silent is passed on at most twice, as in a drain, and then stays. `status` names a trouble until one speaks. No call is lost. |
| A lost server's address goes to one with fixed addresses, though a draining one could draw it. | Reading | The draining server would hand it straight on to the same heir, as its operator asked. |
| With fixed addresses, rolling restarts have gaps of over a second. | Nine drains in the lab | [A bug](bugs/history-fixed-drain-strands-latching-ends.md), fixed. The same run then passed with 60% of ends of the kind that showed it, and a worst gap of 121 ms. |
| A second header in another order swaps the cells below it. | A script | [A bug](bugs/operator-import-second-header-becomes-phone.md), fixed |
| `doctor` tries the hook and the archive as root. | A script | [A bug](bugs/operator-doctor-passes-node-cannot-start.md), fixed |
| A REFER to `*67` and a number gets 404, and so does `*8` beside the picker's own call. | Tests | [Two](bugs/calls-withheld-number-shown.md) [bugs](bugs/calls-pickup-takes-wrong-call.md), fixed |
| Imports take dates of other countries for passwords. | A test | [A bug](bugs/operator-import-takes-dates-of-other-countries.md), fixed |
| `+1976` is barred, but an exchange 976 under another area code is not. | Reading | Left as it is. The manual lists prefixes, and barring that exchange everywhere would also refuse ordinary numbers where it is no longer a premium one. |
| A stopped server with a paced carrier had not left after 120 s, once, on two crowded cores. | Three runs of `calls-stop-cuts-paced-drain-short` on three cores, and reading | It left after 48 to 53 s. Each turn that an end takes prolongs a stop, up to the 10 minutes that the manual gives. The slow run kept no log, so its cause is not known. |
