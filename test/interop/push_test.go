package interop

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/push"
)

// The app is killed, as a mobile's system would do, and is started again only after the call's server has died.
func TestSleepingLinphoneIsWokenThroughATakeover(t *testing.T) {
	if !isolated(t, "baresip", "linphonec") {
		return
	}
	s := newSite(t, config.ModeARP)
	var pushed atomic.Bool
	s.serveWeb(func(_ http.ResponseWriter, r *http.Request) {
		var notice push.Notice
		if json.NewDecoder(r.Body).Decode(&notice) == nil && notice.PRID == "token" && notice.From == "100" && r.Header.Get("Webhook-Signature") != "" {
			pushed.Store(true)
		}
	})
	caller := s.newPhone(baresip, setup{})
	s.apply(directory.File{Tenants: []directory.Tenant{{
		Name: "acme", Domain: s.domain, PushWebhook: "http://" + webAddress, PushWebhookSecret: "a long enough secret",
		Phones: []directory.Phone{{Extension: "101", Password: password}},
	}}})
	mobile := s.newPhone(linphone, setup{server: 1, Transport: "tcp", Provisioned: password, Push: true})
	nettest.Must(t, mobile.process.Kill())
	caller.say(caller.dial, caller.uri("101"))
	eventually(t, "the webhook is called", pushed.Load)
	s.takeOver(kill)
	linphone.start(mobile)
	mobile.read = 0 // It may ring while it is being set up.
	mobile.rings()()
	caller.expect(caller.connected)
	caller.talksWith(mobile)
	caller.hangUpOn(mobile)
	if record := s.recorded(1)[0]; record.Takeovers == 0 || len(record.Legs) != 2 {
		t.Errorf("%+v", record)
	}
}
