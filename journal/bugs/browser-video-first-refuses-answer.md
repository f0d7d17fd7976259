# Chromium with `max-bundle` refused our answer if video came first

**Fixed.**

**Who found it.** A model that tested this part and had written none of it.

**How it showed.** It hung up as soon as it was answered.

**Cause.** The video had the bundle's only transport, and the answer declined it.

**Fix.** Such video is answered as inactive VP8, in the bundle. It needs level 3. Chromium refused six other answers: four ways to group a declined stream, and two inactive ones without a codec of its own.
The first try judged each offer by its candidates. That ended a `balanced` call at its hold, since its first offer had gone out before the audio had any. The choice now lasts for the session.

**Test.** `TestVideoThatHasTheOnlyTransportIsInactiveAndNotDeclined`. [The script](../../test/repro/browser-video-first-refuses-answer) has the steps. Firefox was not tried.
