# A phone's only connection could be reset after an outage of its uplink well under 30 s

**Found by** a model that fixed other bugs, by following up a lead in the code. It was not seen on real processes.

**How it showed.** A phone's only connection has 30 s to acknowledge. But an outage of 10 s reset it if that began with the answer to a REGISTER, and one of 26 s did so whenever a message was waiting.

**Cause.** Each grant told the transport what the end of a binding tells it, which is that the phone has another flow. And TCP's back-off tries after about 13 and 26 s and then not before 51 s, so a phone that was back at 27 s was never asked.

**Fix.** A grant only withdraws a pending reset. Retransmissions and keep-alive probes are at most 2 s apart. The former takes Linux 6.15; older kernels keep their back-off.

**Test.** `TestAConnectionIsForgottenOnlyOnceItsPhoneHasAnother` and `TestAPhoneThatComesBackIsTriedAgainSoon`.

**Cost.** A silent phone is sent a segment every 2 s until its limit.
