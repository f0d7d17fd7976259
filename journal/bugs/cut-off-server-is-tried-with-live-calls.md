# A server that was cut off is tried again with live calls

**Open.**

**Who found it.** A model that read the journal, and had written none of it.

**How it shows.** While a cut lasts, each trial silences the calls of the server's addresses again. That takes 940 ms in the simulation, and has taken up to 3.7 s on real servers.

**Cause.** A server without an address cannot probe the phones.

**What was tried.** A trial that sends all fifteen probes at once, and does not wait for the network to follow the address. The silence fell to 240 ms, and the simulation's stories of cuts still passed.
It was not adopted: it leaves 100 ms for the move and a round trip, so a sound server with distant phones would be replaced.

Probes from a spare address were not built. A NAT drops them, and the spare may take another route than the address that failed.

**Test.**

    go test -tags open ./internal/sim -run TestAServerThatIsStillCutOffGetsNoCallBack
