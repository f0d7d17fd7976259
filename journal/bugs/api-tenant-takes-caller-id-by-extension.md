# A tenant took any caller ID by making it an extension

**Found by** a model that tested the API and had written none of the code.

**How it showed.** A tenant's token gives a phone any caller ID, another tenant's number too, by making that number its extension.

**Cause.** call/routing/party.go, PublicNumber falls back on the extension; provision/directory/check.go lets an extension begin with a plus, and selfservice.go, SelfService checks only the two caller ID fields.

**Fix.** An extension stands for a caller ID only if it is one of the tenant's own numbers, or too short to pass for a public one.

**Test.** `TestAnExtensionNeverPassesForAPublicNumber`. The script is `test/repro/api-tenant-takes-caller-id-by-extension`.

**Cost and what failed.** A phone with a long extension and no `caller_id` now calls out as anonymous.
