# One interval after a crash, most of the lost server's sleeping mobiles lose their registrations, without ever being pushed

**Fixed.**

**Who found it.** A model that tested sleeping mobiles and had written none of it.

**How it showed:** the heir wants to remind all 2,000 in the same second, three times. Each time all but about 256 are dropped unsent. The rest expire, are never pushed again, and their callers get 480 until somebody opens the app. A restart in good order does the same.

**Cause:** Registrar.add (internal/sip/registrar/registrar.go) gives all inherited bindings the same expiry, as pollAnswered does after an outage. Registrar.remind (push.go there) ignores a failure, and Sender.send (internal/sip/push/push.go) drops what exceeds maxPosts.

**Fix.** A reminder for which the webhook has no room is tried again, and its binding lasts until it has been posted and the app has had its time to answer.

**Test.** `TestMobileDoesNotExpireBeforeItsTurnAtTheWebhook`, and [the script](../../test/repro/push-crash-expires-sleeping-mobiles).

**Cost.** The binding of an app that is gone lasts longer while the webhook is busy.
