# A Standard Webhooks receiver refused every record

**Cause.** The headers were those of the specification, but the key was the secret's text. A library decodes what follows `whsec_`.

**Fix.** A secret that is `whsec_` and base64 is decoded, for records and for emergency alerts. Any other is its own key, as before.

| Rejected | Why |
|---|---|
| Decode every secret that is valid base64 | The output of `openssl rand -hex 32`, which the manual advises, is valid base64, so every such receiver would break. |
| Send two signatures, as the specification allows | A receiver that was written from our manual compares the whole header. |

**Cost.** A receiver that used the text of a `whsec_` secret as its key must now decode it.
