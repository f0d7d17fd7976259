# A phone with a quoted list in its Contact could not answer through another server

**Fixed.**

**How it showed.** A 200 OK with `;methods="INVITE, ACK"` was dropped if another server ran the call.

**Cause.** The message was printed from its parsed form for the call's owner. The value had kept its quotes and got a second pair, so the owner could not parse it.

**Fix.** A message travels between servers in the bytes that came, so both read the same whatever the writer does. Traces now have those bytes too. Quoted parameters of an address are read as a Via's were, since responses repeat From and To, and `;x="a;expires=0"` was read as two parameters.

**Rejected.** Passing the bytes beside the message would have changed every handler from the socket to the router, and the owner's way back for events that it had queued. The head is already one string that the values share, so the message keeps it, in a field of sipgo's that nothing else uses. The masking of traces already matched folded lines and compact names.

**Test.** `TestAMessageTravelsInTheBytesThatCame` and `TestQuotedParametersOfAnAddressAreRepeatedAsTheyCame`. The script is `test/repro/field-contact-list-lost-between-servers`.
