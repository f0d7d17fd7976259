package judge

import "stayline/internal/lab/scenario"

// awaitMoves has a loss last until its addresses have come, where that takes longer than all of a recovery.
func (j *judge) awaitMoves() {
	for _, f := range j.faults {
		if f.plan.Kind == scenario.MachineLoss || f.plan.Kind == scenario.ProcessKill {
			f.End = max(f.End, f.At.Add(j.scenario.Network.Overrun()))
		}
	}
}
