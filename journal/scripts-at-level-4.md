# All scripts at level 4

The scripts of test/repro were run after the fixes for level 4. They found [one regression](bugs/voicemail-stalled-carrier-moved-from-backlog.md).
