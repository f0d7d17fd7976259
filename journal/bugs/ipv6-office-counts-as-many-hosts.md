# An office on IPv6 that went dark could have a healthy server fenced

**Fixed.**

**Who found it.** A model that read the code, and had written none of it.

**How it showed.** By reading, and then on the virtual clock.

**Cause.** Each phone's address counted as a host, and eight hosts are taken not to fail together.

**Fix.** A /64 counts as one host, as a NAT does.

**Test.** `TestAnOfficeOnIPv6CountsAsOneHost`.

**Cost.** A server whose ends are in fewer than eight such networks notices a real cut in about 3 s, as on IPv4.
