# Devices that are silent, or decline

**Problem.** A phone got its 8 s only if it had a forward for being unreachable, and a trunk its 4 s only if it had another host. So a dead softphone held a busy desk's caller for 32 s, and a dead feature server held a group for 20 s. A 603 ended only its own leg, and the ring time then turned busy into no answer.

**Rule.** A silent leg gets the short time whenever anything waits behind it: another leg, a group's next member, or a forward at any level. Giving every leg the short time would be simpler, but a phone that is the caller's only hope may be reconnecting, and nothing is gained by giving it up.

At first any other leg counted, as judged when the INVITEs left. So two mobiles on one trunk were each given up for the other's sake in a blip of 4 s, and the caller got 503 (`test/repro/field-group-fails-in-trunk-blip`). It is now judged when the time is over, and again each second: the leg goes only if a refusal waits and nobody rings.

600 and 603 cancel the same extension's other devices, and not a group's other members. 604 and 606 do not, since phones send those for reasons of their own, such as a codec. After a 486 the other devices ring on.

**Tests.** `TestADeclineStopsAnExtensionsOtherDevices`, `TestADeadDeviceDoesNotHoldUpBusy` and `TestADeadMemberDoesNotHoldUpItsGroup`.
