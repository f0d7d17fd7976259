package marks

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/nettest"
)

func TestAnHeirWaitsForABatchOnlyWhileItKeepsComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent bytes.Buffer
		nettest.Must(t, gob.NewEncoder(&sent).Encode(batch{Number: 7, Marks: []Mark{{Data: make([]byte, 5000)}}}))
		near, far := net.Pipe()
		defer near.Close()
		go func() {
			for part := range slices.Chunk(sent.Bytes(), 1000) {
				time.Sleep(dialTime / 2)
				_, _ = far.Write(part)
			}
		}()
		c := newChannel(near)
		if got, err := c.nextBatch(); err != nil || got.Number != 7 {
			t.Errorf("batch %d came, %v", got.Number, err)
		}
		if _, err := c.nextBatch(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a silent keeper gave %v", err)
		}
	})
}
