# Silent legs past a trunk's 64th were billed up to 30 s short

**Found by** a model that tested bills and had written none of the code.

**How it showed.** A carrier forgot 100 held calls. 36 of the bills were 15 to 21 s short, each with a doubt.

**Cause.** The first 64 silent dialogs kept all of the trunk's frequent probes, and the others were asked twice a minute.

**Fix.** All of them take turns, so the carrier gets no more frequent probes than before. With 100 each is asked every 1.1 s, and none of the script's bills is off by over 1.2 s.

**Cost.** While they take turns, the first 64 lose their precision too: with 700 each is asked every 7.7 s. Their signs are saved every 28 s, so an heir can bill one that vanishes that much short.
Each change between a whole place and a share is a save, so a trunk that has had too many goes on sharing for a minute.

**Test.** `TestATrunksSilentDialogsShareItsPlacesForPulses` in `internal/sip/trunk`, and `TestSilentLegsThatTakeTurnsAtPulsesAreBilledToTheirLastAndSeldomSaved` in `internal/call`.
