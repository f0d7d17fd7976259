# The meeting of a deleted room goes on out of the API's reach, and a new room at its extension, with another PIN, puts its callers into it

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** the outsider, who never knew the new PIN, hears all that is said in the new room.

**Cause, as read in the code:** call/room, Of names a meeting by tenant and extension alone, and only the door (party.go) checks that the room exists.

**Test.** [The script](../../test/repro/api-new-room-joins-deleted-meeting) has the steps, and is expected to fail.
