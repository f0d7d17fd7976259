# Half a name was saved as a supervisor's agent

**Found by** a model that used the page in a real browser, and had written none of the code.

**How it showed.** The supervisor then got 403.

**Cause.** A picker passes on what was typed, and leaves the refusal to the API, which does not check these agents.

**Fix.** This picker takes only what its search finds. The API still does not check, since a stored list may name a phone that has been deleted, and an export must apply. The filter of messages now also knows a mailbox by its owner's name.

**Test.** The cases "half an agent's name" and "a mailbox's owner" of `TestThePageSavesWhatWasTypedOrPreviewedOrAsks`.
