package server

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const busyRetry = 20 * time.Millisecond

// A use is a key under its scope's prefix that lives as long as the call needs it. Counting the keys gives
// the scope's calls in the whole cluster, whoever owns them.
func usePrefix(scope call.Scope) string { return "use/" + url.PathEscape(string(scope)) + "/" }

// legScope is used by each call that has a leg whose tag names the given call.
func legScope(id ident.CallID) call.Scope { return call.Scope("leg/" + id) }

// use is a key and, if calls are counted by it, its scope.
type use struct {
	key   string
	scope call.Scope
}

func usesOf(c *hosted) []use {
	var uses []use
	seen := map[call.Scope]int{}
	key := func(scope call.Scope) string {
		seen[scope]++
		return fmt.Sprintf("%s%s/%d", usePrefix(scope), c.id, seen[scope])
	}
	for _, scope := range c.machine.Uses() {
		uses = append(uses, use{key(scope), scope})
	}
	for _, id := range c.machine.Absorbed() {
		uses = append(uses, use{key: key(legScope(id))})
	}
	return uses
}

// saved is one call's part in a transaction.
type saved struct {
	step
	owned   cluster.Owned
	uses    []string
	counted map[call.Scope]int // The place of each newly used scope in the transaction's reads.
}

// save writes the calls in one transaction, and then carries out their effects.
func (s *Server) save(steps ...step) {
	s.commit(steps, func(part saved) {
		s.carryOut(part.step)
		s.run(part.call)
	})
}

// commit calls done for each call once the write is acknowledged. A call whose write is refused has another
// owner, and is dropped.
func (s *Server) commit(steps []step, done func(saved)) {
	var txn store.Txn
	parts := make([]saved, len(steps))
	for i, st := range steps {
		st.call.busy, st.call.saveDue = true, false
		st.call.saveSoon.stop()
		parts[i] = s.prepare(&txn, st)
	}
	var attempt func()
	attempt = func() {
		sent := s.now()
		s.submit(txn, func(result store.Result) {
			switch {
			case errors.Is(result.Err, store.ErrBusy) && parts[0].call.rev != 0:
				s.cfg.Loop.After(busyRetry, attempt)
			case result.Err != nil || !result.OK:
				for _, part := range parts {
					s.refused(part.call, result.Err)
				}
			default:
				s.noteSave(sent, s.now())
				for _, part := range parts {
					s.committed(part, result)
				}
				for _, part := range parts {
					part.owned.Rev = result.Rev
					done(part)
				}
			}
		})
	}
	attempt()
}

// owned returns the ownership record that the call's next save writes.
func (s *Server) owned(c *hosted) cluster.Owned {
	owned := cluster.Owned{ID: c.id, Owner: s.self, Epoch: max(c.epoch, 1), Summary: c.machine.Summary(), Offered: c.heir != 0}
	// An ended call is soon gone, and filing it elsewhere would cost the store another key.
	if owned.Via = c.via; !owned.Summary.Ended || !c.via.IsValid() {
		owned.Via = s.plan.Via(owned)
	}
	if owned.Summary.Answered && !owned.Summary.Ended {
		owned.Audio = codec.Encode(c.machine.Anchors())
	}
	return owned
}

func (s *Server) prepare(txn *store.Txn, st step) saved {
	c := st.call
	part := saved{step: st, owned: s.owned(c)}
	head := cluster.Head{Owner: s.self, Epoch: part.owned.Epoch, Gone: st.effects.Done}

	if c.rev == 0 {
		txn.If = append(txn.If, store.Cond{Key: cluster.HeadKey(c.id)})
	} else {
		txn.If = append(txn.If, store.Cond{Key: c.key, Rev: c.rev})
		if head.Gone || c.key != part.owned.Key() {
			txn.Then = append(txn.Then, store.Op{Key: c.key, Delete: true})
		}
	}
	if c.rev == 0 || head.Gone {
		txn.Then = append(txn.Then, store.Op{Key: cluster.HeadKey(c.id), Value: codec.Encode(head), Fleeting: head.Gone})
	}
	if st.effects.Record != nil {
		txn.Then = append(txn.Then, st.effects.Record.Put())
	}
	if head.Gone {
		txn.Then = append(txn.Then, store.Op{Key: cluster.StateKey(c.id), Delete: true})
	} else {
		txn.Then = append(txn.Then,
			store.Op{Key: part.owned.Key(), Value: codec.Encode(part.owned)},
			store.Op{Key: cluster.StateKey(c.id), Value: c.machine.Encode()})
		part.addUses(txn)
	}
	for _, key := range c.uses {
		if !slices.Contains(part.uses, key) {
			txn.Then = append(txn.Then, store.Op{Key: key, Delete: true})
		}
	}
	return part
}

func (part *saved) addUses(txn *store.Txn) {
	for _, u := range usesOf(part.call) {
		part.uses = append(part.uses, u.key)
		if slices.Contains(part.call.uses, u.key) {
			continue
		}
		txn.Then = append(txn.Then, store.Op{Key: u.key})
		if _, counted := part.counted[u.scope]; u.scope != "" && !counted {
			if part.counted == nil {
				part.counted = map[call.Scope]int{}
			}
			part.counted[u.scope] = len(txn.Reads)
			txn.Reads = append(txn.Reads, store.Query{Key: usePrefix(u.scope), Prefix: true, CountOnly: true})
		}
	}
}

func (s *Server) committed(part saved, result store.Result) {
	c := part.call
	c.epoch, c.key, c.rev, c.uses, c.invite = part.owned.Epoch, part.owned.Key(), result.Rev, part.uses, nil
	c.via = part.owned.Via
	s.learnOwner(c.id, s.self, c.epoch)
	s.watchAddresses(c, part.owned.Summary, false)
	if len(part.counted) > 0 {
		counts := map[call.Scope]int{}
		for scope, page := range part.counted {
			counts[scope] = result.Pages[page].Count
		}
		c.queue = slices.Insert(c.queue, 0, call.Event(call.Counted{Uses: counts}))
	}
	if record := part.effects.Record; record != nil {
		callsEnded.WithLabelValues(record.Cause).Inc()
		s.cfg.Log.Debug("call ended", "call", c.id, "epoch", c.epoch, "cause", record.Cause, "billable_ms", record.BillableMS)
	}
}

func (s *Server) refused(c *hosted, err error) {
	switch {
	case c.rev != 0:
		s.cfg.Log.Warn("the store refused a call's write", "call", c.id, "epoch", c.epoch, "error", err)
	case err != nil:
		if request, ok := c.invite.Message.(*sipgo.Request); ok {
			s.refuse(c.id, request, c.invite.Flow)
		}
	default: // The INVITE was a retransmission, and the call's owner repeats its last response.
		c.queue = append(c.queue, call.Received{Message: c.invite.Message, Flow: c.invite.Flow, At: c.invite.At})
	}
	s.drop(c)
}
