# A server that was cut off is tried again with live calls, if no ping shows the cut

**Open** where no end answers pings, or the cut lets them through. It is fixed for the rest.

**Who found it.** A model that read the journal, and had written none of it.

**How it shows.** While a cut lasts, each trial silences the calls of the server's addresses again. That takes 1 s in the simulation, and has taken up to 3.7 s on real servers.

**Cause.** A server without an address cannot probe the phones.

**Fix.** A server remembers hosts of ends that answer pings from the machine's own address. After a cut it asks for no work until one of them answers again.
`TestAServerThatIsStillCutOffGetsNoCallBack` and `test/repro/fence-cut-off-server-is-tried` show that.

**Cost.** Each server sends a ping every 2 s. If all the hosts that it remembers have gone for good, it gets work only for want of a better server, for 30 minutes.

**What is left.** A NAT that ignores pings answers nothing but the service address, and the network delivers that to one server. So only a move tells a mended way from a broken one, and without trials the server would never work again.
A restart also forgets the hosts, and so brings the trials back.

**What else was tried.** A trial that sends all fifteen probes at once, and does not wait for the network to follow the address, had 240 ms of silence.
It was not adopted: it leaves 100 ms for the move and a round trip, so a sound server with distant phones would be replaced.

**Test.**

    go test -tags open ./internal/sim -run TestAServerWhoseEndsIgnorePingsGetsNoCallBackInACut
