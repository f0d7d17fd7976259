package logbuffer

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/trouble"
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
		time.Sleep(3 * time.Second)
		if named := trouble.Node.Current(); len(named) != 1 || named[0].Kind != Blocked {
			t.Errorf("troubles: %v", named)
		}
		b.Close(time.Minute)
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
