# An empty argument selected everything

**Found by** a model that tested the API and the commands, and had written none of the code.

**How it showed.** `token create NAME --tenant ""` printed a token for everything. `records --tenant ""` and `--month ""` exported all tenants' records. A script with an unset variable does either.

**Cause.** An empty value and no value were the same, in the commands and in the API. Only `--scope` and the API's switches had a check.

**Fix.** One check before every command refuses an empty flag or argument. One before every operation refuses an empty or doubled query parameter, but for `cursor`, with which loops begin. A token's body with an empty or null `tenant` is refused too.
Earlier releases' commands send every filter, set or not. They state their level, and are exempt, so that they keep working through an upgrade. So is a browser, known by `Sec-Fetch-Site`. At first it was not, and a tester showed that a page left open through the upgrade stopped refreshing (`test/repro/page-left-open-fails-after-upgrade`, `TestAnOpenPageMayStillSendEmptyFilters`).

**Test.** `TestAnEmptyFlagOrArgumentIsRefusedBeforeAnythingIsAsked`, `TestAnEmptyOrDoubledParameterIsRefused` and `TestIssuingATokenWithScopes`. The script is `test/repro/api-empty-tenant-gives-token-for-everything`.
