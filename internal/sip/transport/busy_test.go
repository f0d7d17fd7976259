package transport

import (
	"testing"
	"time"
)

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

func TestASegmentThatWaitsForAMarkIsNotTakenForCongestion(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	p.crossAWrite(p.notice("old"))
	time.Sleep(lull)
	const reducingWindow = 2 // TCP_CA_CWR
	if info := r.streamOf(p.flow).watch.info(); info.Ca_state == reducingWindow || info.Notsent_bytes == 0 {
		t.Errorf("the socket is in state %d, with %d bytes held back", info.Ca_state, info.Notsent_bytes)
	}
}
