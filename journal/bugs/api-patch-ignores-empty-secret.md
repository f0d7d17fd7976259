# A PATCH with an empty password or PIN got 200 and kept the old one

**Fixed.**

**Who found it.** A model that tested and read this part, and had written none of it.

**How it showed.** `{"password":""}` changed nothing, and said nothing of that.

**Cause.** An empty secret stands for an omitted one, since no listing has secrets.

**Fix.** A PATCH refuses it, and names `null`. Clearing it instead would let a form with a blank field take a PIN away.

**Test.** `TestAnEmptySecretInAPatchIsRefused`.
