package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/store/member"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/storetest"
)

// move is a request about one call: to admit it, to claim it from whoever offers it, or to read its owner.
type move struct {
	call   ident.CallID
	by     ident.Incarnation
	read   bool
	serial ident.Serial // 0 to admit.
}

// callState is also a move's outcome, in which serial is 0 if it was refused.
type callState struct {
	owner  ident.Incarnation
	serial ident.Serial
}

var oneOwner = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byCall := map[ident.CallID][]porcupine.Operation{}
		for _, op := range history {
			byCall[op.Input.(move).call] = append(byCall[op.Input.(move).call], op)
		}
		for _, part := range byCall {
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return callState{} },
	Step: func(state, input, output any) (bool, any) {
		was, m, got := state.(callState), input.(move), output.(callState)
		switch {
		case m.read:
			return got == was, was
		case m.serial != was.serial:
			return got.serial == 0, was
		}
		return got.serial > was.serial, callState{m.by, got.serial}
	},
}

func wait[A any](send func(done func(A, error))) (answer A, err error) {
	answered := make(chan struct{})
	send(func(a A, failure error) {
		answer, err = a, failure
		close(answered)
	})
	<-answered
	return answer, err
}

// play makes a move. A call that is claimed is offered again by a save, which is a move of its own.
func play(s *ledger.Session, m move, saves bool) (callState, error) {
	switch {
	case m.read:
		page, err := wait(func(done func(ledger.CallPage, error)) {
			ledger.Ask(s, ledger.Usual, &ledger.GetCall{ID: m.call}, done)
		})
		if len(page.Calls) == 0 {
			return callState{}, err
		}
		return callState{page.Calls[0].Owner, page.Calls[0].Serial}, err
	case saves:
		offer := ledger.Write{Call: ledger.Call{ID: m.call, Serial: m.serial, Offered: true, Value: []byte{1}}}
		saved, err := wait(func(done func(ledger.Saved, error)) {
			ledger.Submit(s, ledger.Usual, &ledger.Save{Writes: []ledger.Write{offer}}, done)
		})
		return callState{serial: saved.Serial}, err
	}
	claimed, err := wait(func(done func(ledger.Claimed, error)) {
		ledger.Submit(s, ledger.Urgent, &ledger.Claim{Bids: []ledger.Bid{{ID: m.call, Serial: m.serial}}}, done)
	})
	if err != nil || claimed.Values[0] == nil {
		return callState{}, err
	}
	return callState{serial: claimed.Serial}, nil
}

func TestOwnershipIsLinearizableThroughCrashesAndChangesOfMembers(t *testing.T) {
	c := storetest.New(t, 3)
	c.Ledger = func(int) *voter.State { return voter.NewState(ledger.New()) }
	c.Up(1, 2, 3)
	log := c.LedgerClient(t)
	must(ledger.Do(t.Context(), log, &ledger.Open{}))

	var (
		mu      sync.Mutex
		history []porcupine.Operation
		offered sync.Map // The serials at which a call was on offer. A claim of any other is refused for another reason.
		clock   atomic.Int64
		players sync.WaitGroup
	)
	playing, stop := context.WithCancel(t.Context())
	for player := range 12 {
		self := ident.Incarnation(1 + player)
		s := ledgertest.SessionOn(t.Context(), log, self)
		do := func(m move, saves bool) callState {
			began := clock.Add(1)
			got, err := play(s, m, saves)
			if err != nil {
				t.Errorf("%+v: %v", m, err)
				stop()
			}
			if saves && got.serial != 0 {
				offered.Store(got.serial, true)
			}
			mu.Lock()
			defer mu.Unlock()
			history = append(history, porcupine.Operation{ClientId: player, Input: m, Call: began, Output: got, Return: clock.Add(1)})
			return got
		}
		players.Go(func() {
			for ; playing.Err() == nil; time.Sleep(time.Millisecond) {
				m := move{call: ident.CallID(fmt.Sprint(clock.Load()/400, "-", rand.IntN(3))), by: self}
				m.serial = do(move{call: m.call, read: true}, false).serial
				if _, onOffer := offered.Load(m.serial); onOffer {
					if m.serial = do(m, false).serial; m.serial != 0 {
						do(m, true)
					}
				} else if m.serial == 0 {
					do(m, true)
				}
			}
		})
	}
	progress := func() {
		before := clock.Load()
		storetest.Eventually(t, "the players go on", func() bool { return clock.Load() > before+600 || t.Failed() })
	}
	for i := 1; i <= 3; i++ { // One of them leads.
		progress()
		c.Stop(i)
		progress()
		c.Up(i)
	}
	c.Stop(1, 2, 3)
	c.Up(1, 2, 3, 4)
	progress()
	nettest.Must(t, member.Operator{Client: c.Client(t)}.Retire(t.Context(), c.Member(1).Name))
	progress()
	stop()
	players.Wait()
	if !porcupine.CheckOperations(oneOwner, history) {
		t.Errorf("%d operations are not linearizable", len(history))
	}
}
