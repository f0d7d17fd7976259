package transport

import "testing"

func TestOnlyAKeepAlivesMarkIsUnhurriedAndAMessageBehindItHurriesIt(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		c := r.streamOf(p.flow)
		eventually(t, "the writer rests", func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.writer.done == nil
		})
		if count := r.backup.unhurried.Load(); count != 0 {
			t.Fatalf("%d marks of a registration were unhurried", count)
		}
		p.setFate(unconfirmedMark)
		p.send([]byte("\r\n\r\n"))
		eventually(t, "the pong has an unhurried mark", func() bool { return r.backup.unhurried.Load() == 1 })
		if r.backup.hurried.Load() != 0 {
			t.Fatal("nothing waits for the pong, but it was hurried")
		}
		if r.Send(p.notice("text")); r.backup.hurried.Load() != 1 {
			t.Fatal("a message waits behind an unhurried mark")
		}
	})
}
