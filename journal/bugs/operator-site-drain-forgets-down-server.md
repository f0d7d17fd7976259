# `drain --site` passed over a server that was down, if the node that was asked had restarted

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** The command exited with 0. The server returned and took work, in the site that was about to be switched off.

**Cause.** [The earlier fix](operator-site-drain-skips-unreachable-server.md) took a place that it did not know for another place.

**Fix.** A server that is down is named unless it is known to be elsewhere. So the command can now fail, after it has drained the site, for a server of another site.

**Test.** `TestTheDrainOfASiteNamesItsServerThatIsDown`, and the script of this name.
