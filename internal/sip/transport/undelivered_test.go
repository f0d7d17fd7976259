package transport

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
)

func (r *crashRig) askUndelivered() <-chan map[ident.CallID]bool { return r.askAbout(true) }

func (r *crashRig) askAbout(urgent bool) <-chan map[ident.CallID]bool {
	answer := make(chan map[ident.CallID]bool, 1)
	r.Undelivered(nearEnd, []ident.CallID{"call"}, urgent, func(calls map[ident.CallID]bool) { answer <- calls })
	return answer
}

func TestAMessageIsUndeliveredUntilItsPeerHasItFromAnyHolder(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
		if !await(t, r.askUndelivered())["call"] {
			t.Error("it counts as delivered at the first holder")
		}
		p.awaitMark("the message", writing3Segments)
		var early <-chan map[ident.CallID]bool
		r.takeOver(r.crash(), func() { early = r.askUndelivered() })
		if !await(t, early)["call"] {
			t.Error("it counts as delivered before the heir has the marks")
		}
		if await(t, r.site(nearEnd).arrivals.settled); !await(t, r.askUndelivered())["call"] {
			t.Error("it counts as delivered once it is adopted")
		}
		r.path.lose(p.port, nil)
		p.want("news")
		eventually(t, "it counts as delivered", func() bool { return !await(t, r.askUndelivered())["call"] })
	})
}

func TestQuestionsThatComeTogetherShareOneSearchOfTheConnections(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
		s := r.site(nearEnd)
		s.mu.Lock()
		c := s.streams.all()[0]
		s.mu.Unlock()
		var answers []<-chan map[ident.CallID]bool
		c.mu.Lock()
		for range 100 {
			answers = append(answers, r.askUndelivered())
		}
		c.mu.Unlock()
		searches := map[any]bool{}
		for _, answer := range answers {
			calls := await(t, answer)
			if searches[reflect.ValueOf(calls).UnsafePointer()] = true; !calls["call"] {
				t.Fatal("it counts as delivered")
			}
		}
		if len(searches) > 2 {
			t.Errorf("100 questions took %d searches", len(searches))
		}
	})
}

func TestAMessageThatCountsAsDeliveredCanNoLongerArrive(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
		began := time.Now()
		for await(t, r.askUndelivered())["call"] {
			time.Sleep(lull)
		}
		if took := time.Since(began); took < claimLimit || took >= connection.LastWayLimit {
			t.Errorf("the claim waited %v", took)
		}
		r.path.lose(p.port, nil)
		p.send(ping)
		p.wantReset()
	})
}

func TestAClaimResetsNoConnectionThatOnlyWaitsForItsBackup(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		p.setFate(unconfirmedMark)
		r.Send(p.notice("news"))
		for began := time.Now(); time.Since(began) < claimLimit+time.Second; time.Sleep(lull) {
			if !await(t, r.askUndelivered())["call"] {
				t.Fatal("it counts as delivered")
			}
		}
		r.backup.locked(func() { close(r.backup.confirm[p.port]) })
		p.want("news")
	})
}

func TestNoReplyOfALostOwnerFollowsTheClaim(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		commanded := r.newPhone("commanded", nil)
		commanded.sendOld(everything)
		r.path.lose(p.port, everything)
		for _, phone := range []*crashPhone{p, commanded} {
			for _, line := range []string{"SIP/2.0 202 Accepted", "ACK sip:phone SIP/2.0"} {
				r.Send(sip.Packet{Flow: phone.flow, Call: "call", Data: []byte(line + "\r\nContent-Length: 0\r\n\r\n")})
			}
			phone.awaitMark("the replies", func(m connection.Mark) bool { return bytes.Contains(m.TCP.Unacknowledged, []byte("ACK")) })
		}
		r.takeOver(r.crash(), func() {})
		for await(t, r.askUndelivered())["call"] {
			time.Sleep(lull)
		}
		r.path.lose(p.port, nil)
		r.path.lose(commanded.port, nil)
		for _, phone := range []*crashPhone{p, commanded} {
			phone.send(ping)
			phone.wantReset()
		}
	})
}

func TestAClaimResetsNoConnectionThatOnlyWaitsForItsAdoption(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		p.sendOld(everything)
		left := r.crash()
		r.path.lose(p.port, nil)
		r.takeOver(left, func() {
			r.quota.mu.Lock() // An adoption needs it.
			time.AfterFunc(claimLimit+time.Second, r.quota.mu.Unlock)
		})
		for await(t, r.askUndelivered())["call"] {
			time.Sleep(lull)
		}
		p.want("old")
	})
}

func TestAHandoverWaitsForAPhoneThatIsOutOfReachAndKeepsItsConnection(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		r.path.lose(p.port, everything)
		r.Send(p.notice("news"))
		for began := time.Now(); time.Since(began) < claimLimit+time.Second; time.Sleep(lull) {
			if !await(t, r.askAbout(false))["call"] {
				t.Fatal("it counts as delivered")
			}
		}
		r.path.lose(p.port, nil)
		p.want("news")
		eventually(t, "it counts as delivered", func() bool { return !await(t, r.askAbout(false))["call"] })
	})
}

func TestAConnectionIsSearchedOnlyWhileItMayOweSomething(t *testing.T) {
	withPhone(t, func(r *crashRig, p *crashPhone) {
		s := r.site(nearEnd)
		r.Send(p.notice("news"))
		p.want("news")
		eventually(t, "it counts as delivered", func() bool { return !await(t, r.askUndelivered())["call"] })
		if left := s.claims.debtors(); len(left) > 0 {
			t.Errorf("%d connections would be searched again", len(left))
		}
		r.path.lose(p.port, everything)
		if r.Send(p.notice("more")); !await(t, r.askUndelivered())["call"] {
			t.Fatal("its next message counts as delivered")
		}
		if s.claims.debtors()[0].close(); len(s.claims.debtors()) > 0 {
			t.Error("it is kept once it has closed")
		}
	})
}
