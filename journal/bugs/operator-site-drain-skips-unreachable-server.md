# `drain --site` succeeded although a server of the site was down

**Fixed.**

**Who found it.** A model that tested the operator's tools, with `test/repro/operator-site-drain-skips-unreachable-server`.

**How it showed.** The server returned and took work, in a site that was about to be switched off.

**Cause.** Only servers that were not fenced were listed.

**Fix.** The node that is asked also lists those that it last saw in that place, so the command drains the rest and then fails with their names.

**Test.** `TestTheDrainOfASiteNamesItsServerThatIsDown`.
