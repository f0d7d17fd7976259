# A repeated parameter of a Contact was dropped

**Fixed.**

**How it showed.** Two proxies each added `alias` to a Contact. Our ACK and BYE had only the last, and could not reach the gateway.

**Cause.** sipgo keeps one value for each name, and so did our own quick reader.

**Fix.** A URI's parameters and headers are split by `sip.ParseURI` and kept in order, with repeats and empty values. That also replaced the expression which hid brackets from sipgo. Only the scheme's case and a port's leading zeros are still changed.

**Cost.** A binding without an instance is named by its URI, so a spelling that is now kept would have made a second binding at the first refresh after an upgrade. A contact therefore replaces an equivalent one (RFC 3261 §19.1.4) under the same Call-ID.

**Test.** `TestAURIIsWrittenAsItCame`. The script is `test/repro/field-second-alias-dropped`.
