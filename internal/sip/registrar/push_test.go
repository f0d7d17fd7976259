package registrar_test

import (
	"testing"
	"time"

	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/push"
)

const pushParams = ";pn-provider=apns;pn-prid=ab%3Acd;pn-param=app>;expires=3600"

func (w *world) allowPush() {
	next, _, err := w.dir.(*directory.Snapshot).With(directory.Change{File: directory.File{
		Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.test", PushWebhook: "https://push.test"}},
	}})
	if w.dir = next; err != nil {
		w.t.Fatal(err)
	}
}

func TestPushIsPromisedOnlyWithAWebhook(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	for _, want := range []string{"", `*;+sip.pns="apns"`} {
		caps := sip.Value(w.register(200, p, "Contact: <sip:100@10.0.0.9"+pushParams), "Feature-Caps")
		if found := w.lookup(); caps != want || found[0].LastAwake.IsZero() != (want == "") {
			t.Errorf("%q and %v", caps, found)
		}
		if want == "" {
			w.allowPush()
		}
	}
}

func TestEveryRegisterOfAMobileShowsAndReplacesItsLast(t *testing.T) {
	w, p, woken := newWorld(t), phoneAt(x, 4000), phoneAt(y, 4001)
	w.allowPush()
	w.register(200, p, "Contact: <sip:100@10.0.0.9"+pushParams)
	before := w.lookup()[0]
	if w.register(200, p, "Contact: <sip:100@10.0.0.9"+pushParams); !w.lookup()[0].LastAwake.After(before.LastAwake) {
		t.Error("a refresh does not show")
	}
	w.register(200, woken, "Contact: <sip:100@10.0.0.77"+pushParams)
	w.wantFlows(woken.Flow)
}

func TestMobileIsWokenToRefreshByAnHeirToo(t *testing.T) {
	w, p := newWorld(t), phoneAt(x, 4000)
	w.allowPush()
	w.register(200, p, "Contact: <sip:100@10.0.0.9"+pushParams)
	w.holders[x].Release(x)
	w.takeOver(x)
	if w.Advance(57 * time.Minute); len(w.pushes) > 0 {
		t.Fatal("it was woken early")
	}
	w.Advance(5 * time.Minute)
	if len(w.pushes) != 3 || w.pushes[0].Device != (push.Device{Provider: "apns", PRID: "ab:cd", Param: "app"}) || w.pushes[0].Reason != push.Register {
		t.Errorf("%+v", w.pushes)
	}
	w.wantFlows()
}
