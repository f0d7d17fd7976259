# A change of a mailbox never reached a phone whose server was being replaced

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** A feature server got 200 for a new message just as the phone's server lost its network. The phone, which did not subscribe, was never told.

**Cause.** One message went to the address's holder, and nothing repeated it. The loss of the server that sent the 200, or 32 s without an answer from the phone, had the same effect.

**Fix.** Telling the devices is an *errand*, which is stored before the change. Its server asks each address's holder again, after 1 s and then ever less often, until the device has answered, its binding has gone or an hour has passed. After the loss of a server, the oldest live one finishes the errands that it left.

**Test.** `TestMessageLampOutlivesTheLossOfAnyServer` and `TestNoMessageLampStaysWrong`. The script is `test/repro/phones-message-lamp-lost-in-takeover`.

**Cost.** Each change of a mailbox costs three writes in place of one, and a second read of the bindings. A phone may be told twice. A holder of the last release confirms nothing, so during an upgrade its phones are told again up to every 32 s.

**Rejected.** An heir could tell every registered phone of its mailbox. That sends thousands of NOTIFYs to phones that have no voicemail, and does not cover the loss of the server that sent the 200.
