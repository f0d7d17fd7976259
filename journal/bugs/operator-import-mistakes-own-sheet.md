# A sheet for one tenant was misread

**Fixed.**

**Who found it.** A model that tested the operator's tools and had written none of them.

**How it showed.** An extra column `Enabled` made it FusionPBX's, which dropped the emergency caller ID. A row with "Password!" and "Extension" passed for a header. A row with no digit was refused as one.

**Cause.** An export won a tie with our own layout. With one required column, any two names made a header.

**Fix.** An export must fit better, and a row with a number for its extension needs three names to be a header. A row of bare words cannot be told from a renamed header such as `Ext,Secret`, which would become a phone with the password Secret. It is still refused, but the message now says how to mark it as values, and the script's third sheet is so marked.

**Test.** `TestOneTenantsSheetIsReadAsWritten`
