# A limit of 0 allowed more than a limit of 1

**Found by** a model that tried b9838188 as a provider would.

**How it showed.** A tenant with `max_calls: 0` could make 100 calls. Every other limit read 0 as its default or as no limit too.

**Cause.** A limit was a plain number, for which 0 and "left out" are the same.

**Fix.** A limit of 0 is obeyed or refused. `max_calls: 0` on a tenant or a trunk allows only emergency calls, which is useful. It needs level 4, since an earlier build reads it as the default.
The other limits have the type `limit.Positive`, which refuses a written 0 as it is decoded. Obeying those would have given a call of no seconds, or deleted every recording at once, to somebody who meant "no limit".
The type covers YAML's merges and aliases, JSON and PATCH alike, which a check by field name would not. No release stored or exported a 0, so stored limits keep their meaning.

**Tests.** `TestALimitOfZeroLetsOnlyEmergencyCallsThrough`, `TestALimitOfZeroInAFileIsRefusedWithItsLine`, `TestALimitOfZeroIsKeptOrRefused` and `TestALimitOfZeroIsRefused`.
