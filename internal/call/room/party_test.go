package room

import (
	"testing"

	"stayline/internal/call/order"
)

func TestAPartyObeysOnlyTheOrdersToItsOwnRoom(t *testing.T) {
	for own := range uint64(3) {
		for ordered := range uint64(3) {
			p := &Party{Extension: "800", Stage: sitting, Earlier: own}
			if _, refusal := p.Obey(order.Order{Action: Mute, To: nameAfter("800", ordered)}); p.Muted != (own == ordered) || p.Muted != (refusal == "") {
				t.Errorf("an order to room %d in room %d: muted %t, %q", ordered, own, p.Muted, refusal)
			}
		}
	}
}
