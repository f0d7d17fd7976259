# Trunks counted as down after an outage of the store

**Found by** a model that checked a record of calls under load and had written none of the code.

**How it showed.** For 2 s after an outage, outside calls got 503 untried, though the carrier had answered every probe that reached it.

**Cause.** Probes that the server's own gate dropped counted as missed.

**Fix.** A trunk's probes and REGISTERs stand still while its server cannot send, and then start again with their full time. A call also tries the hosts that seem to be down when no other is left.

**Test.** `TestSilenceWhileTheServerCannotSendIsNotTheCarriers` and `TestAHostThatSeemsDownIsTriedWhenNoOtherIsLeft`. The script is `test/repro/history-trunk-down-after-outage`.

**Cost.** A call whose carriers are all really down gets its 503 after 4 s for each host. It used to get it at once.
