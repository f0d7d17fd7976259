# An invited machine got a removed server's name, and retired its addresses

**Found by** a model that tested the store and had written none of it. `test/repro/operator-invite-retires-dead-servers-addresses` shows it.

**How it showed.** After `members remove s2`, a plain `invite` named the next machine s2. The old addresses went home to it, it did not list them, and so they were deleted under their phones.

**Cause.** An earlier fix took removed servers out of `status`, from which `invite` learns the names in use.

**Fix.** The status lists those names under `removed`, and `invite` neither chooses nor accepts one. It also refuses to work from a status without a majority, which may lack names too.

**Test.** `TestOneNameAndOneAddressBelongToOneMachine`.

**Cost.** One more field in the status. `invite` needs a majority.
