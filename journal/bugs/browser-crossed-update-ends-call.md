# A JsSIP page lost its call when a hold by UPDATE crossed our re-INVITE

**Fixed.**

**Who found it.** A model that tested clients and connectors and had written none of the code.

**How it showed.** The page held with `useUpdate` while an heir's or a transfer's re-INVITE was on its way, and hung up.

**Cause.** [The earlier fix](stock-jssip-loses-crossed-hold.md) covered only re-INVITEs. A crossed UPDATE got 491, at which JsSIP ends the call.

**Fix.** A browser's UPDATE waits in the same way, for up to 2 s. It is not saved, so a page can still lose its call if the server dies within that wait.

**Test.** `TestABrowsersCrossedUpdateWaitsAsItsReinviteWould`, and the script of this name.
