# When all calls ended together, many recordings had no file 7 s later

**Fixed.**

**How it showed.** In `long-recordings`, 126 recordings had no file when the lab looked. A copy with 170 calls on four overloaded cores counted 38 wrong recordings, and its examples were all of this kind. Their drafts stay until a file is made, so they were late and not lost.

**Cause.** The leader made eight files at a time. For each it fetched all chunks from every member twice, and then sent the file to every member. With five members that is fifteen copies of the sound, most of them across the sites. After 5 s every other member began the same work on the same drafts.

**Fix.** The leader reads its own chunks, and asks the others only for what it lacks. It then sends them the draft and the file's checksum, and each makes the file from its own chunks. Only one that gets another checksum is sent the file.
Up to 64 short recordings are made at once, and the other members wait 20 ms longer for each draft in the line. The changes were not measured one by one.

**Rerun.** In one run of the unchanged scenario at e56eb651, all 2,002 recordings had their files when the lab looked.

**Option.** Sharing the drafts among the members would have divided the traffic by five, where this removes it.

**What failed.** The assembly's time was first sent as a time, whose encoding rounds. Half of the files with no last mark then differed by a millisecond, and were sent whole.

**Test.** `TestOnlyAMemberThatLacksChunksIsSentARecordingsFile` and `TestAMemberFetchesOnlyTheChunksThatItLacks`, and the scenario.
