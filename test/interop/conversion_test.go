package interop

import (
	"testing"

	"stayline/internal/base/config"
)

func TestAPhoneWithOnlyOpusTalksToOneWithOnlyG711(t *testing.T) {
	if !isolated(t, "baresip", "nft", "ip") {
		return
	}
	s := newSite(t, config.ModeARP)
	wide, narrow := s.newPhone(baresip, setup{Opus: true, Transport: "tls"}), s.newPhone(baresip, setup{server: 1})
	narrow.call(wide)
	narrow.hangUpOn(wide)
	wide.call(narrow)
	s.takeOver(kill)
	wide.talksWith(narrow)
	wide.presses("5")
	narrow.expect(`received event: '5'`)
	narrow.presses("7")
	wide.expect(`received event: '7'`)
	wide.hangUpOn(narrow)
}
