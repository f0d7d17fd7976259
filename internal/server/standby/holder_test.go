package standby

import (
	"net/netip"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

type anyRelay struct{ media.Relay }

func (anyRelay) Install(media.Spec) error { return nil }

func TestACallerBetweenPromptsOrAfterTheBeepIsCopied(t *testing.T) {
	at := netip.MustParseAddrPort("192.0.2.1:10000")
	h := NewHolder(HolderConfig{Relay: anyRelay{}, Enabled: true})
	h.Held(cluster.Address{IP: at.Addr()})
	spec := media.Spec{Anchor: at, Codecs: media.Codecs{Play: media.PCMU}, Tap: media.Tap{File: "message"}}
	if nettest.Must(t, h.Install(spec)); h.held[at.Addr()].anchors[at] != spec {
		t.Error("its standbys would get no copy")
	}
}
