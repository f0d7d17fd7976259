package transport

import (
	"bytes"
	"crypto/tls"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip/connection"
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
	if info := r.streamOf(p.flow).wire.info(); info.Ca_state == reducingWindow || info.Notsent_bytes == 0 {
		t.Errorf("the socket is in state %d, with %d bytes held back", info.Ca_state, info.Notsent_bytes)
	}
}

func TestAPhoneThatIsFarBehindOutlivesADrain(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", &tls.Config{})
	r.path.lose(p.port, everything)
	for range 300 {
		r.Send(p.notice("old"))
	}
	p.awaitMark("many writes", func(p connection.Mark) bool { return len(p.TCP.Unacknowledged) > 20000 })
	r.leave()
	left := r.crash()
	r.path.lose(p.port, nil)
	r.takeOver(left, func() { r.Send(p.notice("new")) })
	for data := []byte(nil); !bytes.Contains(data, []byte("new")); {
		var err error
		data, err = p.next(patience)
		nettest.Must(t, err)
	}
}

func TestASegmentThatWaitsForAMarkDoesNotUseUpTheKernelsTries(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	p := r.newPhone("phone", nil)
	p.crossAWrite(p.notice("old"))
	r.path.lose(p.port, everything) // An ACK would start the count again.
	time.Sleep(20 * time.Second)
	if info := r.streamOf(p.flow).wire.info(); info.Probes > 9 {
		t.Errorf("the kernel has made %d of its 15 tries", info.Probes)
	}
	r.path.lose(p.port, nil)
	p.setFate(confirmedMark)
	r.Send(p.notice("new"))
	p.want("old")
	p.want("new")
}

func TestAStalledBackupUsesUpNoLimitOfAConnection(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		invite := p.notice("old")
		invite.Spare, invite.Data = true, bytes.Replace(invite.Data, []byte("NOTIFY"), []byte("INVITE"), 1)
		p.crossAWrite(invite)
		time.Sleep(connection.InviteLimit + 2*connection.WatchEvery)
		p.setFate(confirmedMark)
		r.Send(p.notice("new"))
		p.want("old")
		p.want("new")
	})
}

func TestTheKernelDoesNotRunOutOfTriesInAnOutageOfAnyLength(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		p.crossAWrite(p.notice("old"))
		r.path.lose(p.port, everything) // An ACK would start the count again.
		c := r.streamOf(p.flow)
		eventually(t, "the kernel holds the bytes back", func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.watch.heldBack
		})
		// The tries of many minutes then come within seconds.
		nettest.Must(t, rawconn.Control(c.wire.raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, 1000) }))
		eventually(t, "the kernel counts no more tries", func() bool {
			if !c.isOpen() {
				t.Fatal("the connection was given up")
			}
			return c.wire.info().Unacked > 0
		})
		r.path.lose(p.port, nil)
		p.setFate(confirmedMark)
		r.Send(p.notice("new"))
		p.want("old")
		p.want("new")
	})
}
