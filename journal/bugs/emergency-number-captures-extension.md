# One tenant's emergency number captured another's extension

**Found by** a model that tried b9838188 as a provider would.

**How it showed.** After 112 was listed for a British tenant, an American tenant's extension 112 called the British carrier's emergency service. Nothing warned of it. A tenant with its own carrier could not have its own 911.

**Cause.** Emergency numbers belonged to the whole cluster, and were compared with extensions only when an extension was added, and then only for a warning.

**Fix.** A number has a `tenant` or a `country_code`, or neither. One check compares each touched tenant's numbers with its extensions and parking slots after a change, so the order does not matter, and a new country code is covered too.
A tenant's own number does not fall back to the general one's trunks, since those may be in another country.

**Stored clashes** load, block no other change, and are named by `doctor`. Three rules were weighed for dialling them. "The service always wins" keeps the bug. "The extension always wins" takes 112 from a German office at an upgrade.
So the extension wins only over a number for all tenants that libphonenumber knows as an emergency number elsewhere, and not in the tenant's country.
The library alone was not enough: it lists 112 for the United States, and it lists 933, the American test number, for another country. A tenant with no country code and no 911 may be anywhere, so there the service wins.

**Tests.** `TestACaptureIsRefusedInEitherOrder`, `TestAStoredClashLoadsIsNamedAndBlocksNoChange`, `TestEachTenantReachesItsOwnEmergencyService` and `TestAStoredExtensionWinsOnlyOverAnotherCountrysEmergencyNumber`.
