package transport

import (
	"crypto/tls"
	"fmt"
	"testing"

	"stayline/internal/sip/connection"
)

// fallBehind has the phone sent so many numbered notices, of which it gets none.
func (p *crashPhone) fallBehind(count int) {
	p.r.path.lose(p.port, everything)
	for i := range count {
		p.r.Send(p.notice(fmt.Sprintf("<%d>", i)))
	}
	p.awaitMark("many writes", func(p connection.Mark) bool { return len(p.TCP.Unacknowledged) > 20000 })
}

func TestAPhoneThatIsFarBehindGetsEveryMessageAfterADrain(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	const sent = 300
	p, hopeless := r.newPhone("phone", &tls.Config{}), r.newPhone("hopeless", nil)
	p.fallBehind(sent)
	hopeless.fallBehind(2 * sent) // The two queues do not fit together.
	r.leave()
	left := r.crash()
	r.path.lose(p.port, nil)
	r.path.lose(hopeless.port, nil)
	r.takeOver(left, func() { r.Send(p.notice("new")) })
	for i := range sent {
		p.want(fmt.Sprintf("<%d>", i))
	}
	p.want("new")
	hopeless.send(ping)
	hopeless.wantReset()
}
