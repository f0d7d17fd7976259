# A slow write is copied though its leader answers

**Open.** A copy has the outcome of the original and changes nothing, but it adds to the load.

**How it shows.** Under the race detector, on four cores, `TestASlowWriteIsCopiedOnlyIfTheLeaderIsGone` fails in about one run in twelve. It has not been seen to fail without the detector, and CI runs it only so.

**Cause.** A log of three failures showed two. Once the lead had really moved, so the copy was right. Twice the leader was in doubt within 50 ms of the write's start, probably through another request's time-out. The next change of the ranking then sends a copy.

**What failed.** Letting a leader keep its rank while it is late with a poll left 5 failures in 64 runs. Having the test wait until one member had led for 3 s left 2 in about 30. Both were taken out again.

**Test.** `go test -race -count 20 ./internal/store/etcd`.
