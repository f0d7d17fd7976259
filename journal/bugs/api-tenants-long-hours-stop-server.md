# Long opening hours hung a server

**Fixed.** Found by a model that tested the API and had written none of it. `test/repro/api-tenants-long-hours-stop-server` shows it.

**How it showed.** One call to 100 groups, each with a period of 1 MB, hung the call loop.

**Cause.** A period had no limit, and each call parsed it.

**Fix.** A period has at most 255 bytes. A longer one that is stored or restored is parsed once. A call parses no holidays, and a list past its limit is not walked.

**Test.** `TestALongPeriodIsRefusedButRestored`

**Cost.** A stored period past the limit must be shortened before its thing is applied again. The first call to it still parses it on the loop.
