# Responses spoil a Via whose IPv6 address has a zone, by leaving its brackets out

**Fixed.**

**Who found it.** A model that tested what users of other phone systems have reported and had written none of it.

**How it showed.** the request is accepted, but the 401 and the 200 have `fe80::1%4:PORT`. A phone drops a response with a sent-by that is not its own (§18.1.2). This script's phone looks only at the branch.

**Cause.** internal/sip/write.go, appendSentBy leaves the brackets to sipgo, which adds them only to some IPv6 addresses.

**Fix.** Every IPv6 address gets its brackets. A first version bracketed any host with a colon, which the comparison with sipgo's writer refused for a malformed one.

**Test.** `TestAnIPv6SentByIsRepeatedAsItCame`. [The script](../../test/repro/field-via-loses-ipv6-brackets) has the steps.
