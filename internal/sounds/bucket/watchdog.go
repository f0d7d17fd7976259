package bucket

import (
	"context"
	"errors"
	"time"
)

var errStalled = errors.New("S3 does not answer")

// watchdog ends a request that makes no progress. So a slow link may take as long as it needs.
type watchdog struct {
	timer    *time.Timer
	patience time.Duration
	cancel   context.CancelFunc
}

func watch(ctx context.Context, patience time.Duration) (context.Context, watchdog) {
	ctx, cancel := context.WithCancel(ctx)
	return ctx, watchdog{time.AfterFunc(patience, cancel), patience, cancel}
}

func (w watchdog) progress() { w.timer.Reset(w.patience) }

// Write is told of the bytes that have come.
func (w watchdog) Write(moved []byte) (int, error) {
	if len(moved) > 0 {
		w.progress()
	}
	return len(moved), nil
}

// Read is told of the bytes that have gone.
func (w watchdog) Read(moved []byte) (int, error) { return w.Write(moved) }

// end takes the request's outcome, and says so if that came of a stall.
func (w watchdog) end(err error) error {
	defer w.cancel()
	if !w.timer.Stop() && err != nil {
		return errStalled
	}
	return err
}
