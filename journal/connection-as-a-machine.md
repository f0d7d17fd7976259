# A connection as a machine, with one way to move

## Problem

A connection's state lay in seven atomic booleans and under four locks, so only tests with a real kernel could run it. It moved in two ways. After a crash the heir fetched marks. In a drain the giver read each socket and shipped parcels ahead of the address, and the heir then fetched the marks as well and threw them away.

## One way to move

A drain now freezes each connection, empties its queue, makes a last mark, and waits for the backups. The heir adopts as after a crash. Shipping had been kept so that signalling would pause less. But an heir sends nothing before it has fetched the marks and named a backup of its own, so the parcels only let it read earlier.

The marks have the same form as before. A giver of fcf2955 gets a receipt for its parcels and its connections go on from their marks, and an heir of fcf2955 that gets no parcels adopts. In the lab, four servers with 1,500 phones, nine in ten of them on TCP or TLS, were rolled from fcf2955 under 100 calls, and one was then lost. No phone reconnected, and every one that was called rang. That is one run on 3 cores.

The price is paid only without the kernel's gate. A segment that reaches the heir before its socket is then kept from a reset only by the deaf listener, which does not cover a connection that the cluster had dialled.

## The machine

`internal/sip/connection` has five phases and no socket, clock or goroutine. It alone gives out the bytes that may be sent and the offset that may be acknowledged. One lock replaces the four. The product's code did not shrink: about 1,390 lines went and 1,570 came, since the border between the machine and its sockets costs what the shipping saved.

`TestAPeerNoticesNoCrashAndNoDrain` runs 500 seeds of 200 events in about a second. It caught each of four planted faults: sending before a confirmation, acknowledging before one, keeping an answered request in the mark, and forgetting whose messages an heir owes.

## What is urgent

The transport searched whole messages, bodies included, for strings such as ` BYE`, in six places.

| Option | Why, or why not |
|---|---|
| Each sender puts a label in its packet | Packets from a server of fcf2955 have none, and without one a digit could be played twice. So the bytes would have to be read as well. Not built. |
| **`Packet.Label` reads the first line and three headers, once** (chosen) | The machine sees only a typed label, and no sender can give a wrong one. |
