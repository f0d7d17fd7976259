# `apply` refused a secret that `export` had written

**Fixed.**

**Who found it.** A model that tested the fresh fixes and had written none of them.

**How it showed.** A password that ended in » was exported without quotes, and then refused.

**Cause.** [The check for pasted quotes](operator-apply-misreads-typed-yaml.md) was new, and the export did not know of it.

**Fix.** The check wants a quote at both ends, and the export quotes whatever it would refuse.

**Test.** `TestASecretInCurlyQuotesIsWrittenSoThatItLoads`
