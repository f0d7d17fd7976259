//go:build open

package latch

import (
	"testing"
	"time"

	"stayline/internal/media/packet"
)

func TestANeighbourWhoStartsFirstGetsNoAudio(t *testing.T) {
	b, phone := ringing(t)
	b.connects()
	neighbour := colleague()
	for i := range 200 {
		b.now += 20 * time.Millisecond
		if b.AdmitRTP(neighbour.from, neighbour.next(), false, b.now); i >= 10 {
			b.AdmitRTP(phone.from, phone.next(), false, b.now)
		}
	}
	if b.Target(packet.IsRTP) != phone.from {
		t.Error("BUG: the call's audio goes to the neighbour")
	}
}

func TestAStrangerWhoKnowsThePortHearsNothing(t *testing.T) {
	b, stranger := usually(t, natSpec), &sender{from: at("198.51.100.9:5000"), ssrc: 2}
	for range 100 {
		b.now += 20 * time.Millisecond
		b.AdmitRTP(stranger.from, stranger.next(), false, b.now)
	}
	if b.Target(packet.IsRTP) == stranger.from {
		t.Error("BUG: the phone's audio goes to the stranger")
	}
}
