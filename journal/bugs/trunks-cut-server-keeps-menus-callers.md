# A server that is cut from a carrier keeps its menus' callers

**Open. Found by** a model that tested trunks and had written none of the code.

**How it shows.** While one server gets none of a carrier's audio, that carrier's new calls to a menu or queue stay on it, and their keys never arrive. The script saw this: the calls that are placed on that server get no re-INVITE, hear nothing and reach nobody.

**Cause.** Audio.reportTrial in internal/call/leg/cut.go tries an end that has never been heard only while another leg of its call is heard. A call that the cluster itself answers has no other leg. And only a move that helps makes new calls keep off the server. It was read, and the control agrees.

**What was tried.** No fix has been tried yet.

**Test.** `test/repro/trunks-cut-server-keeps-menus-callers`, which is expected to fail.
