# A pickup could call the emergency service

**Fixed**, once the cluster is at level 2.

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A colleague dialled `*82112` to pick up extension 2112. The carrier got an emergency call to 112.

**Cause.** A star and any two digits pass for a caller-ID code before an emergency number, and a pickup was tried only if routing found nothing.

**The first fix.** `routing.Read` says once what the digits mean. `*8` before an extension or group of the tenant is a pickup, as in `*84911`. But in North America `*82` is a real caller-ID code, so `*82911` is the same INVITE whichever is meant.
It became a pickup if that extension rang, and otherwise an emergency call. That left both errors: a pickup that came just too late called the service, and a call for help while 2911 rang picked that call up.

**The fix.** Nothing in the INVITE tells the two apart, so the caller is asked (`call/choice.go`). The cluster answers and says "Calling emergency services. For pickup, press one." Only that key picks up. The call counts as an emergency call until then.

| The caller | Reaches the service |
|---|---|
| presses nothing, or holds, or its anchor never reports | 5.2 s after its ACK, or 7 s after the 200 if that never comes |
| presses any other key | at once |
| has neither G.711 nor Opus, or lacks the encryption that it needs | at once, without being answered by the cluster |
| makes no offer | as above, by the codecs in its answer. Our offer has every common codec, since a phone that finds none hangs up. |
| is in a takeover during the prompt | 5 s after that. It may have heard nothing, so the prompt is played once more, and only once. |

**Rejected.**

- Always preferring the pickup [missed emergency calls](calls-unblock-code-misses-emergency.md), and always preferring the service made every such pickup a false alarm.
- Refusing such extensions would stop tenants that have them from applying their files.
- Asking only while the extension rings, or has just rung, still guesses: a lamp can be stale for any time, and the search can fail.
- The prompt as early media would keep the service's own status code for the caller. But a ringing call does not outlive its server, and a phone need not send keys before the answer.
- Asking again after lost packets, as menus do, doubles the wait of a caller on a bad line. The prompt has already said what silence means.

**What it costs.** A caller who dials those very digits for help waits about 5 s, and only in a North American tenant that has that extension. If no host takes the call, it hears "Sorry, that is not possible at the moment" in place of a 503.
Below level 2 an heir might not know scripts, so the first fix still applies there.

**Tests.** `TestAPickupThatComesJustTooLateIsNoEmergencyCall`, which failed before; `TestACallForHelpDoesNotPickUpTheCallThatRings`; both meanings in `TestEveryFaultAtEveryStep`; the simulation's `help-or-pickup`; linphone in
`TestOnlyItsCallerSaysWhetherDigitsMeanAPickupOrAnEmergencyCall`; and `test/repro/calls-pickup-dials-emergency`.
