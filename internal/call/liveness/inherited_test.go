package liveness

import (
	"testing"
	"time"

	"stayline/internal/media"
)

func TestEarlyMediaCountsOnlyFromWhenAnHeirs200HasLeft(t *testing.T) {
	s := &story{Watch: new(NewWatch(start))}
	s.CallerAnswered(at(5), true)
	s.inherit()
	s.InheritAnswer(at(10))
	s.Sent(at(14))
	s.Report(media.Report{At: at(15), Heard: true, Packets: 400, Began: 8 * time.Second, Listened: 8 * time.Second})
	if early := at(14).Sub(s.Start()); early > answerTrip {
		t.Errorf("the bill starts %v before the 200 left", early)
	}
}
