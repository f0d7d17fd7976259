# A pickup could call the emergency service

**Fixed while the extension rings, and outside North America. Otherwise open.**

**Found by** a model that tested clients and connectors and had written none of them.

**How it showed.** A colleague dialled `*82112` to pick up extension 2112. The carrier got an emergency call to 112.

**Cause.** A star and any two digits pass for a caller-ID code before an emergency number, and a pickup was tried only if routing found nothing.

**Fix.** `routing.Read` says once what the digits mean. `*8` before an extension or group of the tenant is a pickup, as in `*84911`. But `*82` is a real caller-ID code, so `*82112` is the same INVITE whichever is meant. It is a pickup if that extension rings, and otherwise an emergency call. Once a ringing call has been found, losing it to a colleague gives 404.

**Rejected.** Always preferring the pickup [missed emergency calls](bug-calls-unblock-code-misses-emergency.md). Always preferring the service made every such pickup a false alarm. Refusing such extensions would stop tenants that have them from applying their files.

**What is left.** A pickup by `*82112` that comes after the ringing has stopped calls the service, and a call for help by those digits while 2112 rings picks that call up. Nothing that the cluster receives tells either from the other meaning. `**2112` and `112` have one meaning each.

**A second reading** agrees that the two INVITEs are alike, but finds no proof that nothing could do better. `*82` is a North American code and the tenant's country is known, yet a German tenant's late `*82112` called 112. That is fixed: outside North America it is only a pickup. The clash also comes from our own choice of `*8`, and a prompt could ask the caller.
And if the ringing call shares no codec with the phone that dials `*82911`, that phone got 488, which served neither meaning. It now reaches the service.

**Test.** `TestDigitsThatMayBeAPickupOrAnEmergencyCallFollowWhatRings`, `TestOutsideNorthAmericaAPickupIsNeverAnEmergencyCall` and `test/repro/calls-pickup-dials-emergency`. `TestAPickupThatComesJustTooLateIsNoEmergencyCall`, with `-tags open`, shows what is left.

**Cost.** Such an emergency call waits for one search, 0.4 s at most, and only in a tenant with that extension.
