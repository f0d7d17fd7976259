package webrtc

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/pion/dtls/v3/pkg/protocol/alert"
)

func TestOnlyTheClientsOwnAlertCloses(t *testing.T) {
	server, _, _ := shake(t)
	other, _, _ := shake(t)
	closing := newRecord(1, 1, &alert.Alert{Level: alert.Warning, Description: alert.CloseNotify})
	plain, _ := closing.Marshal()
	sealed, _ := slices.Concat(server.KeyBlock[20:], server.KeyBlock[:20]).cipher().Encrypt(closing, slices.Clone(plain))
	if !server.KeyBlock.Closes(sealed) {
		t.Error("its own does not")
	}
	if server.KeyBlock.Closes(plain) || other.KeyBlock.Closes(sealed) || KeyBlock(nil).Closes(sealed) {
		t.Error("a forged one does")
	}
}

func TestEachCopyOfAFlightHasNewNumbersAndIsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flights Flights
		c, used, sent := NewClient(), map[[2]uint64]bool{}, 0
		send := func(datagram []byte) {
			for header := range recordsIn(datagram) {
				number := [2]uint64{uint64(header.Epoch), header.SequenceNumber}
				if used[number] {
					t.Errorf("%v is used again", number)
				}
				used[number] = true
			}
			if sent++; sent%2 == 0 { // Each first copy is lost.
				c.Take(datagram)
			}
		}
		_, err := c.Run(t.Context(), theirs, func(datagram []byte) {
			hello := flights.Take(datagram)
			if s, _ := NewServer(ours, flights.Hello()); hello {
				send(CopyOf(datagram).Answer(s.Greeting, nil))
			} else if flights.Complete() {
				agreed, _ := s.Finish(&flights)
				send(CopyOf(datagram).Answer(agreed.LastFlight, agreed.KeyBlock))
			}
		})
		if err != nil || sent != 4 {
			t.Errorf("%v after %d flights", err, sent)
		}
	})
}
