# A move made a call forget that a tab had closed

**Fixed.**

**Who found it.** A model that tested [a fresh fix](browser-closed-tab-keeps-its-peer-waiting.md) and had written none of it.

**How it showed.** The tab's server was drained just after it closed, and its peer waited for over a minute.

**Cause.** Neither the anchor nor the call saved the alert.

**Fix.** The call saves its time, and acts on it at any later report.

**Test.** `TestAnHeirKnowsThatATabHasClosed`. The script is `test/repro/browser-closed-tab-forgotten-in-move`.
