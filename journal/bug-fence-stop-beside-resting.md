# A server does not drain to one that rests after giving an address up

**Found by.** A model that tested fencing, takeover and the moving of addresses, and had written none of it.

**How it showed.** The only other server had its interface down for 1.5 s. SIGTERM 1 s after that ended in a takeover of all 20 calls. It is a variant of [the stop beside a server that is set aside](bug-fence-stop-beside-aside.md).

**Cause.** `health.Serving` keeps a server `Unfit` for 5 to 75 s after it gives an address up, even when its fault is visibly over. The drain counts such a server as gone, and waits only for one that is set aside.

It is open.

**Test.** `test/repro/fence-stop-beside-resting`.
