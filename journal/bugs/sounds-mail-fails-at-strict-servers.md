# No mail went through a server at an IPv6 address, or through a strict one

**Fixed.**

**Who found it.** A model that tested the connectors and had written none of them.

**How it showed.** In [the script](../../test/repro/sounds-mail-fails-at-strict-servers), none of three relays passed a message on.

**Cause.** The mail library wrote the address without brackets, greeted with the bare host name, and asked for SMTPUTF8 whenever that was offered.

**Fix.** We write the address, greet with an address literal if the machine has no full name, and ask for SMTPUTF8 only for an address that needs it.

**Test.** `TestAStrictRelayAtAnIPv6AddressTakesTheMail`.

**Cost.** None.
