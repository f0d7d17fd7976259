package sim

import "testing"

func TestRecordedSeeds(t *testing.T) { playSeeds(t, DrawRecorded, (*seedCount+4)/5) }

func TestEveryStepOfARecordedCall(t *testing.T) {
	strikeEveryStep(t, Plan{Recorded: true}, []string{"outbound", "hold", "blind-transfer", "attended-transfer"})
}

func TestRecordedSeedsThatOnceFailed(t *testing.T) {
	replaySeeds(t, DrawRecorded, map[string][]uint64{"an anchor that the heir did not know of recorded in a pause": {61010796}})
	replaySeeds(t, DrawRecorded, map[string][]uint64{"a resume began the announcement again": {9272000137, 9272000369, 9272000809, 9272000829, 9272001019}})
	replaySeeds(t, DrawRecorded, map[string][]uint64{"a recording stopped while a REFER was being saved": {9280004593, 9280005625}})
}

// No step of the consultation came between its resume and the join, which dated that resume by the other call's last messages.
func TestAJoinTakesNothingFromAConsultationsRecording(t *testing.T) {
	replaySeeds(t, DrawRecorded, map[string][]uint64{"a resume was dated by the transfer's 202": {9280003838, 9280005606}})
}
