# Records had a wrong codec, no status for a pickup, and a wrong cause for a busy tenant

**Found by** a model that tested calls and had written none of the code.

**How it showed.** A caller that sent PCMA was recorded with PCMU. A pickup's record had no status. A tenant whose phone refused another's group call with 486 saw `no_answer`.

**Cause.** The codec was the first that the end had offered. The other two were not derived from what happened.

**Fix.** An anchor reports the payload type of its last packet, and the leg keeps the last that was speech. A pickup has 200. A tenant all of whose legs were busy sees `busy`.

**Test.** `TestRecordNamesTheCodecThatWasSent` and `TestRecordsOfAPickupAndOfABusyNeighbour`. The script is `test/repro/calls-record-says-wrong-things`.

**Cost.** A few bytes in each report and stored call. During a rolling upgrade an old holder's report reads as PCMU, if that is among the agreed codecs.
