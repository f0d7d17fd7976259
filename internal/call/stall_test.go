package call_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/sip/txn"
)

func TestLocalPhoneHasItsTimeToAnswerAProbeThatWaitedForASave(t *testing.T) {
	for _, save := range []time.Duration{time.Second, 4 * time.Second} {
		w := newWorld(t, none, -1)
		desk := w.phone("100")
		desk.silent, w.local = true, []netip.Addr{desk.Flow.Local.Addr()}
		w.connect(desk, outside, w.carrier("first"))
		asked := false
		desk.Off, w.delayed = true, func(data []byte) bool { asked = asked || bytes.HasPrefix(data, []byte("OPTIONS ")); return false }
		w.until(time.Minute, func() bool { return asked })
		reinvites := func(after time.Duration) bool {
			env := w.env()
			env.SentAt, env.Now = w.now.Add(save), w.now.Add(save+after)
			return slices.ContainsFunc(w.calls()[0].machine.Step(env, call.Tick{}).Send, func(m call.Message) bool { return bytes.HasPrefix(m.Data, []byte("INVITE ")) })
		}
		expect(w, "a re-INVITE as the probe leaves", reinvites(0), false)
		expect(w, "one when it has had no answer", reinvites(txn.T1), true)
	}
}
