# A server that was cut from one carrier kept that carrier's audio

**Fixed.**

**Who found it.** A model that read the code. The script then showed it.

**How it showed.** Four calls with four kinds of cut were each silent for all the 15 s that the script waits.

**Cause.** Only a trunk's own server probed its carrier, every 15 s. Any other server may anchor that carrier's audio, and never noticed. No anchor ever moved for it.

**Fix.** [Each such server probes the carrier, and a silent carrier is tried at another server](../cut-from-one-carrier.md).

**Test.** `TestAServerThatIsCutFromOneCarrierGivesUpItsAudio` and the others in `sim/hostcut_test.go`, and [the script](../../test/repro/trunks-cut-server-keeps-carriers-audio)
