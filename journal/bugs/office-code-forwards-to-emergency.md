# `*72` and the API accept an extension that leads straight to 911, so every later caller is sent to the emergency service

**Open.** Rank 1. No fix has been finished.

**Who found it.** A model that tested the office features and had written none of it.

**How it showed:** both forwards are confirmed and stored, and each customer's call goes to 911. The order gets 200, and calls 911 too.

**Cause, as read in the code:** internal/call/codes/codes.go, forwardTo and internal/call/placed.go, MayBeOrdered read target.Emergency of the first step alone, where admission uses routing.IsEmergency.

**Test.** [The script](../../test/repro/office-code-forwards-to-emergency) has the steps, and is expected to fail.
