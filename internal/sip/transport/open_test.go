//go:build open

package transport

import (
	"testing"
	"time"
)

// See journal/bug-phones-busy-connection-gap.md.
func TestABusyConnectionAcknowledgesNothingThatNoMarkHas(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	news := p.notice("old")
	news.Data = append(news.Data, append(news.Data, news.Data...)...)
	request := p.crossAWrite(news)
	time.Sleep(lull)
	r.takeOver(r.crash(), func() {})
	for range 3 {
		p.want("old")
	}
	p.wantAnswered(request)
}
