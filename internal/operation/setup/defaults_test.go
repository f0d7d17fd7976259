package setup

import (
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

func TestAnInvitedMachineGetsNoSettingThatNobodyWrote(t *testing.T) {
	like := config.Node{MaxCalls: 7}
	like.SIP.Port = 5080
	nodes, err := Extend(Options{Machines: []string{"192.0.2.4"}, Fixed: true}, like.WithDefaults(), false, Roster{})
	nettest.Must(t, err)
	if got := nodes[0]; got.SIP.WSSPort != 0 || got.SIP.Port != 5080 || got.MaxCalls != 7 {
		t.Errorf("got %+v", got)
	}
}
