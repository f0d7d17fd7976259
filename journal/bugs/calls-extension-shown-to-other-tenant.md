# Extensions were shown to other tenants

**Found by** a model that tested routing and call features and had written none of the code.

**How it showed.** A tenant without a caller_id shows its extensions to other tenants, on their phones and in their records.

**Cause.** routing/party.go PublicNumber falls back on the extension, and callerid.go reached stores that.

**Fix.** A caller without a public number is anonymous to other tenants, in From, in Diversion and in their records.

**Test.** `TestAnExtensionNeverPassesForAPublicNumber`. The script is `test/repro/calls-extension-shown-to-other-tenant`.
