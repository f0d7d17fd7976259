# A test typed faster than linphone could send keys by INFO

**Fixed.** The fault was the test's.

**Who found it.** CI, now and then.

**How it showed.** `TestMenusAndVoicemailGoOnThroughFaults` entered `150#` and never heard the question for the PIN.

**Cause.** linphonec sleeps for a second after each key, and reads SIP only while no key waits. The test typed every 1.1 s, so after a short stall the phone read nothing until the last key. Without the 200 to its first INFO it held the others back. The call's trace showed 4.4 s between the first two, so the mailbox rightly took `1` for the whole entry.

**Fix.** After each key, the test waits until the phone has answered an OPTIONS.

**Test.** The phone was stopped for 400 or 700 ms after its first key. All four such logins failed before the fix, and both passed after it.
