# Typed PINs lay in clear text on every member's disk

**Fixed.**

**Who found it.** A model that tested the office features and had written none of it.

**How it showed.** A search of the ledger's log found a mailbox's old and new PIN.

**Cause.** Each step saves the typed keys with the call, and only a call with SRTP keys was sealed.

**Fix.** A call is sealed whenever the cluster itself answers it, which covers menus, mailboxes and rooms alike. So are its anchors' orders, which have the last key. Earlier releases open such values already.

**Test.** `TestACallIsConfidentialWhileTheClusterTakesItsKeys` and `TestAConfidentialCallIsSealedWithoutSRTP`. They do not compile without the fix, so only the script shows the bug itself.

**Cost.** The log cannot compress those calls. PINs that an earlier release has written stay until its log is trimmed.
