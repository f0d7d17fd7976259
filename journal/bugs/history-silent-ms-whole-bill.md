# A whole bill was marked as silent

**Found by** a model that tested the cluster with a recorded load and had written none of it.

**How it showed.** A call was answered as an outage began. It had audio for all of its 6 s, and `silent_ms` was 6,000.

**Cause.** The silence was one sum, counted from the answer as it then stood. The answer later moved past the outage, and the sum stayed.

**Fix.** The outages are kept as spans (`call/silence.go`), and cut to the bill at both ends when the record is made. That also mends two outages after the end, and faults that are told out of order.

**Test.** `TestSilenceCountsOnlyWithinTheBill`. The script is `test/repro/history-silent-ms-whole-bill`.

**Cost.** Up to 16 spans in a stored call. The sum is still stored, so either release reads the other's calls.
