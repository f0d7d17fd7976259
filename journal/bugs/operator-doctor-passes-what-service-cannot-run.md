# The packaged service could not open port 443, or find a hook beside its file

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** `doctor` passed both. With `wss_port: 443` nothing listened for browsers, and with `hook: [./move]` the node did not start.

**Cause.** The unit lacked `CAP_NET_BIND_SERVICE`, and the hook was the one path that did not start at the file's folder.

**Fix.** The unit grants it, and the hook's path starts there. A WebSocket port that another program holds is still only logged, since it must not cost other phones their server.

**Test.** `TestAHooksRelativePathStartsAtTheFile`, and the script for the port.
