package server

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster/peer"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

func TestOnlyAStandingQueueAtTheStoreCountsAsCongestion(t *testing.T) {
	var c congestion
	now := time.Unix(1000, 0)
	saves := func(lasting, each time.Duration) {
		for end := now.Add(lasting); now.Before(end); now = now.Add(50 * time.Millisecond) {
			c.noteSave(now.Add(-each), now)
		}
	}
	expect := func(when string, want bool) {
		t.Helper()
		if c.congested(now) != want {
			t.Errorf("%s, congested is %v", when, !want)
		}
	}
	saves(time.Minute, time.Second)
	expect("with a slow disk", false)
	for range 2 {
		now = now.Add(10 * time.Second)
		saves(200*time.Millisecond, 10*time.Second)
		expect("after an outage", false)
	}
	saves(3*time.Second, 3*time.Second)
	expect("with a standing queue", true)
	saves(time.Millisecond, time.Second)
	expect("once a save is quicker", false)
	saves(3*time.Second, 3*time.Second)
	now = now.Add(slowSave)
	expect("with nothing left to save", false)
}

func TestACongestedServerRefusesANewCall(t *testing.T) {
	m := newMover(0)
	var sent []byte
	m.held[m.ip], m.cfg.MaxCalls = heldAddress{epoch: 1}, 1
	m.cfg.SendSIP = func(packet sip.Packet) { sent = packet.Data }
	m.cfg.Directory = func() directory.Directory { return &directory.Snapshot{} }
	m.congestion = congestion{slowFrom: m.now().Add(-slowSave), slowUntil: m.now()}
	invite, err := sip.Parse(sip.Lone{
		Method: sipgo.INVITE, Target: "sip:100@example.net", SentBy: netip.MustParseAddrPort("192.0.2.9:5060"), Branch: "z9hG4bK1",
		From: "sip:101@example.net", To: "sip:100@example.net", CallID: "new", Seq: 1,
	}.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	m.admit(peer.ToOwner{Call: "new", SIP: &peer.SIP{Message: invite, Flow: sip.Flow{Local: netip.AddrPortFrom(m.ip, 5060)}}})
	if !bytes.HasPrefix(sent, []byte("SIP/2.0 503")) || m.Calls() != 0 {
		t.Errorf("it has %d calls, and sent %q", m.Calls(), sent)
	}
}
