# A pickup during a takeover gets 404 for a call that rings on, and `*8` takes the wrong call

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** ** gets 404 although the phone rings on, and *8 is connected to the later caller.

**Cause, as read in the code:** internal/sip/lamps/searches.go, start gives a silent server 300 ms, skips a fenced one, and then reports the best of the rest as the whole answer. It asks again only for a call that was handed over (Left), from when a takeover ended every ringing call.

**Test.** [The script](../../test/repro/office-pickup-refused-in-takeover) has the steps, and is expected to fail.
