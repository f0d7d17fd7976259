# A slow `release` held up the takeover of the same address

**Fixed.**

**Who found it.** A model that tested takeovers and had written none of it.

**How it showed.** An address went home, and its server died. The last holder asked for it only when its own `release` had ended, 18 s later.

**Cause.** Each tenure of an address waited for the end of the one before, and nothing cancelled that one's hook.

**Fix.** A `release` is killed as soon as the server asks for the address again.

**Test.** `TestAnAddressThatComesBackDoesNotWaitForItsRelease`.

**Cost.** A request that the killed hook had already sent may take effect late. The repeat of `hold` corrects that. A fenced server still waits for its `release` before it joins again.
