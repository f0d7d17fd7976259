//go:build open

package transport

import (
	"bytes"
	"crypto/tls"
	"testing"

	"stayline/internal/sip/connection"
)

// journal/bugs/slow-reader-loses-messages-in-drain.md
func TestAPhoneThatIsFarBehindGetsEveryMessageAfterADrain(t *testing.T) {
	r := newCrashRig(t)
	if r == nil {
		return
	}
	const sent = 300
	p := r.newPhone("phone", &tls.Config{})
	r.path.lose(p.port, everything)
	for range sent {
		r.Send(p.notice("old"))
	}
	p.awaitMark("many writes", func(p connection.Mark) bool { return len(p.TCP.Unacknowledged) > 20000 })
	r.leave()
	left := r.crash()
	r.path.lose(p.port, nil)
	r.takeOver(left, func() { r.Send(p.notice("new")) })
	for got := range sent {
		if data, err := p.next(patience); err != nil {
			t.Fatal(err)
		} else if bytes.Contains(data, []byte("new")) {
			t.Fatalf("BUG: the phone got %d of %d messages", got, sent)
		}
	}
}
