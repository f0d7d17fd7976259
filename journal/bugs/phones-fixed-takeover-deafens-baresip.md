# baresip was deaf after its fixed anchor was replaced

**Found by** a model that tested the server with scripted and real phones and had written none of it.

**How it showed.** With `fixed` addresses, baresip with SRTP could decrypt nothing after a crash or a drain.

**Cause.** A new anchor had a new key, as RFC 4568 asks. baresip 1.0 accepts the offer and keeps to its first key.

**Fix.** The key stays for the life of the dialog. The rule is there to keep two senders from repeating a keystream, which their SSRCs and grants already do. The end's stored position now also goes with it to the new anchor.

**Test.** `TestKeyStaysWhenAFixedAnchorIsLost`. The scripted phone used to fail a test for a key that stayed at a new address, and now fails it for one that changes. The script is `test/repro/phones-fixed-takeover-deafens-baresip`.

**Cost.** It bends RFC 4568 §7.1.4.
