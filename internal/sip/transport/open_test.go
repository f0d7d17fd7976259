//go:build open

package transport

import (
	"testing"
	"time"
)

// See journal/bug-phone-unheard-after-outage.md.
func TestAPhoneThatGetsNoHintIsHeardSoonAfterAnOutage(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.losesICMP.Store(true)
		p.wantHeardSoonAfterAnOutage()
	})
}

func TestADeadConnectionThatACarrierOpenedFailsSoon(t *testing.T) {
	withCarrier(t, func(r *crashRig, carrier *crashPhone) {
		defer r.dialCarrier().Close() // Its host takes connections throughout.
		r.path.lose(carrier.port, everything)
		began := time.Now()
		r.Send(carrier.notice("news"))
		if await(t, r.failures); time.Since(began) >= 2*stallLimit {
			t.Errorf("it failed after %v", time.Since(began))
		}
	})
}

func TestADialledConnectionComesStraightBackWithItsAddress(t *testing.T) {
	withPhone(t, func(r *crashRig, _ *crashPhone) {
		carrier := r.dialCarrier()
		packed, unpacked := make(chan [][]byte), make(chan struct{})
		r.Pack(nearEnd, func(parcels [][]byte) { packed <- parcels })
		parcels := await(t, packed)
		r.Release(nearEnd)
		r.Unpack(parcels, func() { close(unpacked) })
		await(t, unpacked)
		r.hold(nearEnd, r.epoch+1)
		close(r.backup.mayFetch)
		r.Send(carrier.notice("second"))
		carrier.want("second")
	})
}
