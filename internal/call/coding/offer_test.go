package coding

import (
	"slices"
	"testing"

	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

func TestFirstOffer(t *testing.T) {
	g729, keys := sdp.Codec{Type: 18}, sdp.Codec{Type: 101}
	carrier, phone := Callee{Convertible: true}, Callee{Phone: true, Convertible: true}
	for name, c := range map[string]struct {
		waiting sdp.Codecs
		callee  Callee
		needs   Needs
		want    []uint8
	}{
		"the caller's codecs pass":           {sdp.Codecs{g729, sdp.PCMA, keys}, phone, Needs{}, []uint8{18, 8, 101}},
		"a late offer stays one":             {nil, carrier, Needs{}, nil},
		"unless there must be an offer":      {nil, carrier, Needs{Offer: true}, []uint8{0, 8, 9, 18, 96, 101}},
		"an answered end can take G.711 too": {sdp.Codecs{g729}, carrier, Needs{Renegotiable: true}, []uint8{18, 0, 8}},
		"a recording has its codecs first":   {sdp.Codecs{g729, sdp.PCMA}, carrier, Needs{Recordable: true}, []uint8{8, 18}},
		"Opus can be converted":              {opus, carrier, Needs{}, []uint8{96, 0, 8, 101}},
		"unless the mixers are full":         {opus, Callee{}, Needs{}, []uint8{96}},
		"a carrier is offered no Opus":       {sdp.Codecs{sdp.PCMU}, carrier, Needs{Widest: true}, []uint8{0, 8, 101}},
		"a phone is, with its keys":          {sdp.Codecs{sdp.PCMU}, phone, Needs{Widest: true}, []uint8{0, 8, 96, 101, 110}},
	} {
		var got []uint8
		for _, codec := range FirstOffer(&session.Session{Remote: sdp.Description{Codecs: c.waiting}}, c.callee, c.needs) {
			got = append(got, codec.Type)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it has %v, and not %v", name, got, c.want)
		}
	}
}
