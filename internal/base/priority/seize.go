package priority

import (
	"sync"
	"time"
)

// A goroutine that sleeps on a mutex is woken through an ordinary thread, for which a busy machine may have no core for 60 ms.
// So an escorted one takes its locks with these, and stays on its thread.
const (
	// spinFor outlasts the work under a lock whose holder has a core.
	spinFor = 20 * time.Microsecond
	napTime = 100 * time.Microsecond
)

// TrySeize locks the mutex and reports true, unless its holder seems to be waiting for a core.
func TrySeize(mu *sync.Mutex) bool {
	if mu.TryLock() {
		return true
	}
	for began := time.Now(); time.Since(began) < spinFor; {
		if mu.TryLock() {
			return true
		}
	}
	return false
}

// Seize locks the mutex, and keeps its processor meanwhile.
func Seize(mu *sync.Mutex) {
	for !TrySeize(mu) {
		Wait(nil, napTime)
	}
}
