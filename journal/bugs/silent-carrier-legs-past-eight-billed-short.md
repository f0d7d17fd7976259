# Only eight silent calls of a trunk were billed to the second

**Fixed** for as many as the trunk's `max_probed_calls` allows.

**How it showed.** A server pulsed eight dialogs of a trunk, and none of a paced one. Any other silent party that vanished was billed until its last probe, up to 30 s short, with a doubt.

**Fix.** The number is a setting. Its default is 64 for each server, which is at most 91 requests a second. A paced trunk gets as many as take a quarter of the server's share of its rate. I chose both numbers by reasoning, and measured neither against a real carrier.

**Why there is a limit at all.** A silent party that vanishes sends nothing, so only a request tells when that was, and a bill that is right to 1 s takes more than one a second for each call. How many requests a carrier bears is for its customer to say. Past the limit the record's doubt covers the truth.

**Tests.** `TestManySilentCarrierLegsThatVanishAreEachBilledToTheSecond` and `TestOnlySoManyOfATrunksDialogsGetPulses`.
