# One lost ARP packet left a gap in a drain

**Found by.** A model that tested faults on the real program, and had written none of the code, found it with `test/repro/net-one-lost-arp-breaks-drain`.

**How it showed.** The switch lost the heir's first announcement of an address in an orderly stop. Its calls were silent for 520 ms.

**Cause.** Quick repeats are rationed, so the second announcement came after 1 s. The old holder passed the audio on meanwhile, but stopped after 0.5 s.

**Fix.** With ARP a drained server stays for 1.5 s.

**Test.** `TestADrainedServerPassesAudioOnUntilItsHeirHasAnnouncedTwice` only compares the two times. The script shows the gap.

**Cost.** A stop with ARP takes 1 s longer. Signalling for that address still waits for the second announcement.
