package voter

import "time"

const (
	leastWindow, mostWindow = 2 << 20, 16 << 20
	// A window grows while a commit takes less than so many round trips and nearCommit. A stream that loses packets
	// needs two, since all that follows a lost one waits for its repeat.
	tripsPerCommit = 2.5
	nearCommit     = 15 * time.Millisecond
)

// window bounds the ordinary batches that a leader has put in its log and not applied. It is all that an urgent one can
// have to wait for. It grows only to cover the distance to a majority: slow disks, a thin link and a slow machine make
// commits late, which brings it back to leastWindow. journal/ledger-window.md has the gain.
type window struct {
	extra int           // Beyond leastWindow.
	trip  time.Duration // To a majority, without any queue.
}

func (w *window) size() int { return leastWindow + w.extra }

// note is told of each batch that has been applied. A whole window of them scales it by the aim over what they took, but
// at most by two either way.
func (w *window) note(bytes, ahead int, took time.Duration) {
	aim := tripsPerCommit*float64(w.trip) + float64(nearCommit)
	gain := min(max(aim/float64(max(took, 1))-1, -0.5), 1)
	if gain < 0 || 2*ahead > w.size() { // A window that is not used has not shown that it may be larger.
		w.extra = min(max(w.extra+int(gain*float64(bytes)), 0), mostWindow-leastWindow)
	}
}
