# A read-only token was shown the emergency webhook's URL

**Found by** a model that had hidden the URL from tenants' tokens, by reading the API.

**How it showed.** Listings and the plain export gave the URL, which often holds a credential, to a token that "exports no secret".

**Fix.** Such a token sees `(hidden)`. An empty field would have deleted the webhook when that export was applied, so this word keeps the stored URL, and is refused where there is none.

**Test.** `TestAReadOnlyTokenIsNotShownAWebhooksURL`.

**Cost.** A read-only token's export cannot fill an empty cluster with webhooks.
