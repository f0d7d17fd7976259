# Music or a menu's greeting cannot be uploaded if that takes over 10 s, though sound is allowed a minute

**Open.** Rank 3. No fix has been finished.

**Who found it.** A model that tested the API and had written none of it.

**How it showed:** the request is cut off after 10 s, each time. A mailbox's greeting that takes as long is accepted.

**Cause, as read in the code:** operation/admin/things.go, addCollection raises `maxBody` for tenants, menus and queues, but gives them no soundTimeout.

**Test.** [The script](../../test/repro/api-slow-upload-of-music-fails) has the steps, and is expected to fail.
