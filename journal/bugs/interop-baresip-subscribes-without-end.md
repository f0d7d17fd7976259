# A test's baresip hung if it registered within a millisecond

**Fixed.** The fault is baresip's, and the test now avoids it.

**Who found it.** A model that repeated the office's test for another reason.

**How it showed.** In 2 of 13 runs the phone never printed `Messages-Waiting: no`. It sent thousands of SUBSCRIBEs a second, and read nothing.

**Cause.** The module `mwi` of baresip 1.0 sets a timer of 1 ms as it starts. That subscribes once for each entry in its list of subscriptions, which adds to the list. The list is empty unless the phone has registered by then.

**Fix.** Such a phone starts without an account, and is given it 100 ms later.

**Test.** A loop of starts hung at the second before the fix, and at none of 32 that subscribed after it.
