package transport

import (
	"sync/atomic"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster/gate"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/tcprepair"
)

// tellingGate tells of each socket that is about to be bound.
type tellingGate struct {
	gate.Gate
	tell func()
}

func (g tellingGate) Mark(fd uintptr) error {
	g.tell()
	return g.Gate.Mark(fd)
}

func TestAConnectionIsAdoptedFromAProcessThatIsStillDyingOnTheSameMachine(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		left := r.crash()
		mark, err := codec.Decode[connection.Mark](left[0].Data)
		nettest.Must(t, err)
		old, err := tcprepair.Restore(t.Context(), r.dialer(), mark.TCP)
		nettest.Must(t, err)
		raw, err := old.SyscallConn()
		nettest.Must(t, err)
		nettest.Must(t, rawconn.Control(raw, tcprepair.Silence))
		var untilDead atomic.Int32
		dead := make(chan struct{})
		r.rig = &rig{t: t, epoch: r.epoch, Transport: &Transport{cfg: r.cfg}}
		r.cfg.Gate = tellingGate{r.cfg.Gate, func() {
			if untilDead.Add(-1) == 0 {
				_ = old.Close()
				close(dead)
			}
		}}
		r.succeed(left)
		untilDead.Store(2)
		close(r.backup.mayFetch)
		eventually(t, "a second attempt", func() bool { return untilDead.Load() <= 0 })
		<-dead
		r.path.setDown(false)
		request := p.Register()
		p.send(request)
		p.wantAnswered(request)
	})
}
