package logbuffer

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatNobodyReadsHoldsUpNoWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		b := New(pipe)
		fmt.Fprintln(b, 0)
		synctest.Wait()
		for i := range 3 * maxLines {
			fmt.Fprintln(b, i+1)
		}
		if b.Close(time.Minute); b.Stall() != time.Minute {
			t.Errorf("stalled for %v, want a minute", b.Stall())
		}
		go func() { <-b.done; _ = pipe.Close() }()
		count := 0
		for lines := bufio.NewScanner(reader); lines.Scan(); count++ {
			if lines.Text() != fmt.Sprint(count) {
				t.Fatalf("line %d is %q", count, lines.Text())
			}
		}
		if count != 1+maxLines || b.Stall() != 0 {
			t.Errorf("%d lines came through, and the stall is %v", count, b.Stall())
		}
	})
}
