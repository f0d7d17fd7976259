# A cut fenced a small site whose addresses could not follow

**How it showed.** Two sites had a subnet and two servers each. When the link between them was cut, one site's servers were fenced after 1.4 and 2.3 s, and nobody reached its addresses until the link was back.
With nine phones in ten behind NAT, that lost 55 of 122 saved calls.

**Cause.** The rule for a split refused to replace a group whose addresses could not follow. But the links then went on to the rule for single servers, which may always replace two. The test had three servers in each site.

**Fix.** The links between two subnets count against nobody while all of them are bad. [The tie-breaker carries the calls](../cuts-between-sites.md#a-subnet-for-each-site) meanwhile.

**Tests.** `TestNoSmallSiteIsReplacedWhoseAddressesCannotFollow` and `scenarios/sites-subnets-cut.yaml`.
