# A call on a TCP trunk is sent to a host of the carrier that does not have it

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** One of a carrier's two hosts answered OPTIONS with 503, as before maintenance, and went on serving its calls. After the loss of a fixed address, a saved call's re-INVITE went to the other host, whose 481 ended it. With floating addresses and no fault, our BYE went there once the first host had closed its connection.

**Cause.** `trunkWay` in `call/leg/route.go` chooses among `Trunks.Flows`, which leaves out a host that is down or no longer in DNS. `path.Among` then takes the first of the others, and keeps the address of the dialog only for UDP.

It is open.

**Test.** The script is `test/repro/trunks-call-sent-to-carriers-other-host`.
