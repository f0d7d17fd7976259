# A phone that is far behind in reading loses its queued messages in a drain

**Open.**

**Who found it.** A model that read the journal, and had written none of it.

**How it shows.** A phone that acknowledged nothing during a drain got 24 of its 300 messages afterwards.

**Cause.** A connection's last mark has the bytes that were staged for the socket, and not the queue behind them.

**What was tried.** Giving the queue 5 s to empty instead of 0.5 s. The same 24 arrived, since the socket takes no more. The queue would have to travel with the mark.

**Test.**

    go test -tags open ./internal/sip/transport -run TestAPhoneThatIsFarBehindGetsEveryMessageAfterADrain
