# A second key for one colleague stopped the first key's lamp

**Found by** a model that tested the phones' side of the server and had written none of it.

**How it showed.** A phone subscribed twice to one extension. The first subscription was dropped without a word, and its lamp stood still.

**Cause.** It was taken for one from before a restart of the phone.

**Fix.** The phone decides. The earlier subscription is sent a NOTIFY at once, and ends only if that gets 481.

**Test.** `TestTwoKeysForOneColleagueBothFollowACall`. The script is `test/repro/phones-second-key-kills-first-lamp`.

**Cost.** One more NOTIFY for each lamp after a restart. A phone that answers 200 in dialogs that it has forgotten keeps them until they expire.
