package registrar_test

import (
	"testing"
	"time"

	"stayline/internal/sip/push"
)

func (w *world) push(notice push.Notice, done func(error)) {
	if w.Now().Before(w.busyUntil) {
		done(push.ErrBusy)
		return
	}
	w.pushes = append(w.pushes, notice)
	done(nil)
}

func TestMobileDoesNotExpireBeforeItsTurnAtTheWebhook(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.allowPush()
	w.register(200, p, "Contact: <sip:100@10.0.0.9"+pushParams)
	w.busyUntil = w.Now().Add(65 * time.Minute)
	w.Advance(66 * time.Minute)
	w.wantFlows(p.Flow)
	if w.Advance(2 * time.Minute); len(w.pushes) != 3 {
		t.Errorf("%+v", w.pushes)
	}
	w.wantFlows()
}

func TestMobileWaitsForItsTurnAtTheWebhookAfterAnOutageToo(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.allowPush()
	w.register(200, p, "Contact: <sip:100@10.0.0.9"+pushParams)
	w.outageEnds, w.busyUntil = w.Now().Add(time.Minute), w.Now().Add(66*time.Minute)
	w.Advance(67 * time.Minute)
	if w.wantFlows(p.Flow); len(w.pushes) == 0 {
		t.Error("it was not woken")
	}
}
