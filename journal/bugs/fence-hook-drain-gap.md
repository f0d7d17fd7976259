# A drain by way of a hook cut the audio

**Found by.** A model that tested the leases, the fences and the moving of addresses, and had written none of it, found it with `test/repro/fence-hook-drain-gap`.

**How it showed.** With a hook that takes 1 s, a drain left a gap of 740 to 800 ms.

**Cause.** The old holder took the address off its interface and ran `release` 300 ms after giving it away, whatever the heir had done.

**Fix.** An address that is handed to a server in `hook` mode names its `Giver` in the store, and the heir unsets that once its `hold` has succeeded. Until then the giver keeps the address on its interface, passes its audio on and does not run `release`. That also holds if the heir gives the address up to a third server.

**Test.** `TestAnAddressIsLetGoOnlyOnceItsHeirHasIt` and `TestAGiverPassesAudioOnUntilTheAddressIsDrawnAndReportsNoStop`. The script's gap was 46 ms, and 43 ms with `--sockets`. A stop to an heir whose hook is refused gave 73 ms.

**Cost.** One more write for each such move, of the address's new field 10. Trunks on the address wait for it.

**What failed, or is left.** Signalling that is sent to the address while the hook runs still has to be repeated.
