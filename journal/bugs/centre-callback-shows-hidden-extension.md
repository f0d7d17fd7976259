# A colleague's call-back shows its extension and name to outside agents, also at another tenant and despite `withhold`

**Fixed.**

**Who found it.** A model that tested the contact centre and had written none of it.

**How it showed.** The offer's From has the phone's name and extension, and so has the other tenant's record. In the control it is anonymous.

**Cause.** internal/call/queue/callback.go request keeps the identity that colleagues see, and internal/call/callback.go callingBack makes it the number of an outside party, which routing.Present shows to anybody.

**Fix.** A colleague's call-back presents it as the phone that it is, so `routing.Present` decides what each agent sees. From level 3 the request also keeps a `*67` of the first call.

**Test.** `TestAColleaguesCallbackShowsOutsidersWhatItsCallWould`. [The script](../../test/repro/centre-callback-shows-hidden-extension) has the steps.
