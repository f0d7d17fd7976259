# A late address made a server the heir of every subnet

**Fixed.**

**Who found it.** A model that tested the cluster under faults, with `test/repro/sites-late-address-makes-false-heir`.

**How it showed.** The other site's calls stayed silent after its loss.

**Cause.** Subnets were read once, and none means anywhere.

**Fix.** They are read each second, and published when there is a new one.

**Test.** `TestASubnetThatComesLateIsPublishedAndOneThatBlinksIsKept`.

**Cost.** The interfaces are listed once a second in arp mode. Until the address comes, the server still counts as reaching every subnet.
