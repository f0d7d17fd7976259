# A lone backup was distrusted after an outage, and the lost server's connections were reset

**Found by** a model that tested the fixes of emergency calls and had written none of the code.

**How it showed.** Two servers and a third member. The member is away for 5 s, and one server is killed meanwhile. Its phones on TCP lose their connections, and ring only once they have connected again. Before, the other server adopted them.

**Cause.** It is the price of [letting a phone on TCP call 911 past a lost backup](calls-emergency-over-tcp-waits-for-lost-backup.md). The survivor has had no lease for 3 s. It cannot tell whether nobody had one, or whether it was cut off while the holder went on without it. In the second case its marks are old, and using them would repeat TLS record numbers. That fix stays, since a failed emergency call is worse than a reset after two faults.

**Options.**

| Option | Outcome |
|---|---|
| Trust the backup if the holder's fence shows that it was last heard before the lapse | A member that thaws reads the dead holder's last renewals, and dates them then. One that restarts knows nothing. |
| The holder leaves each excuse with a majority of the members, and an heir asks them | This mends the script, but not the case in which a member restarts. An emergency call would then depend on one more exchange, with members whose disks are failing. |
| The grantors tell the backup whether they have reported it | Chosen. An emergency call waits for nothing more. |

**Fix.** A holder excuses a backup only on a majority's report that it has been unheard for over 3 s. So each grantor tells a server that has no lease for how long it has made no such report of it (`cluster/lease/vouching.go`). If a majority has made none since the lapse began, the replicas are as good as before.

**Cost.** A few bytes in the answers to a server that has no lease.

**What is left.** A member that has restarted [cannot say](phones-lone-backup-refused-after-restart.md).

**Test.** `TestGrantorsVouchForALapseOnlyIfNoMajorityCanHaveReportedIt`, `TestTheOnlyBackupOfAHolderThatIsLostInAnOutageIsTrustedIfTheGrantorsVouchForIt`, and the script of this name.
