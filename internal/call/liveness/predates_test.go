package liveness

import (
	"testing"

	"stayline/internal/call/wiretime"
)

func TestKeptResponseDoesNotAnswerALaterCopyOfItsRequest(t *testing.T) {
	w := NewWatch(at(0))
	w.Asked(1, at(40))
	if !w.Predates(1, wiretime.Arrival(at(1))) || w.Predates(1, wiretime.Arrival(at(39.9))) {
		t.Error("only a response from well before the request predates it")
	}
}
