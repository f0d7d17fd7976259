// Package observer follows a cluster through its admin API: the store's history while a run lasts, and the
// records afterwards.
package observer

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/trace"
	"stayline/internal/operation/admin/api"
)

// Observer is safe for concurrent use.
type Observer struct {
	switching   sync.Mutex
	stop        func() // Ends the stream, and waits for it.
	stopPausing func()

	mu       sync.Mutex
	position api.Position
	seen     map[string]bool // The root store's keys of that revision which are in history.
	history  []judge.Change
	failure  error
	names    map[ident.Incarnation]ident.NodeName
	owners   map[ident.CallID]ident.NodeName
	holders  map[netip.Addr]ident.NodeName
	moves    []move
	pauses   []judge.Pause
	moved    chan struct{} // Closed and replaced at each move.
}

// move is a call going from one node to another.
type move struct {
	at       trace.Time
	from, to ident.NodeName
}

// Start begins the history with the cluster's present state.
func Start(ctx context.Context, client *api.Client) (*Observer, error) {
	status, err := client.Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's status: %w", err)
	}
	o := &Observer{
		stop: func() {}, stopPausing: func() {}, position: status.Position, seen: map[string]bool{}, moved: make(chan struct{}),
		names: map[ident.Incarnation]ident.NodeName{}, owners: map[ident.CallID]ident.NodeName{}, holders: map[netip.Addr]ident.NodeName{},
	}
	for _, node := range status.Nodes {
		if node.Incarnation != 0 {
			o.add(judge.Change{Server: &judge.Server{Incarnation: node.Incarnation, Name: node.Name}})
			for _, ip := range node.Addresses {
				o.add(judge.Change{Address: &judge.Holding{IP: ip, Holder: node.Incarnation}})
			}
		}
	}
	o.Follow(ctx, client)
	return o, nil
}

// Follow goes on from the same revision through another client.
func (o *Observer) Follow(ctx context.Context, client *api.Client) {
	o.switching.Lock()
	defer o.switching.Unlock()
	o.stop()
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	o.stop = func() { cancel(); <-done }
	go func(from api.Position) {
		defer close(done)
		if err := client.History(ctx, from, o.receive); ctx.Err() == nil {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.failure = err
		}
	}(o.position)
}

// Stop returns the history, and an error if it has a hole.
func (o *Observer) Stop() ([]judge.Change, error) {
	o.switching.Lock()
	defer o.switching.Unlock()
	o.stop()
	return o.history, o.failure
}

func (o *Observer) receive(event api.Event) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if event.Revision > o.position.Revision {
		o.position.Revision = event.Revision
		clear(o.seen)
	}
	if o.position.Sequence = event.Sequence; event.Call == "" {
		if o.seen[event.Key] {
			return nil
		}
		o.seen[event.Key] = true
	}
	switch head, server, address := event.Head, event.Server, event.Address; {
	case head != nil:
		o.add(judge.Change{Call: &judge.Ownership{ID: event.Call, Owner: head.Owner, Epoch: head.Epoch, Gone: head.Gone}})
	case server != nil:
		o.add(judge.Change{Server: &judge.Server{Incarnation: server.Incarnation, Name: server.Name, Fenced: server.Fenced}})
	case address != nil:
		o.add(judge.Change{Address: &judge.Holding{IP: address.IP, Holder: address.Holder, Epoch: address.Epoch, Planned: address.Planned}})
	}
	return nil
}

func (o *Observer) add(change judge.Change) {
	change.At = trace.At(time.Now())
	o.history = append(o.history, change)
	switch call := change.Call; {
	case change.Server != nil:
		o.names[change.Server.Incarnation] = change.Server.Name
	case change.Address != nil:
		o.holders[change.Address.IP] = o.names[change.Address.Holder]
	case call.Gone:
		delete(o.owners, call.ID)
	default:
		from, to := o.owners[call.ID], o.names[call.Owner]
		o.owners[call.ID] = to
		if from != "" && from != to {
			o.moves = append(o.moves, move{change.At, from, to})
			close(o.moved)
			o.moved = make(chan struct{})
		}
	}
}

// Calls counts the calls that each node owns.
func (o *Observer) Calls() map[ident.NodeName]int {
	o.mu.Lock()
	defer o.mu.Unlock()
	counts := map[ident.NodeName]int{}
	for _, owner := range o.owners {
		counts[owner]++
	}
	return counts
}

// Holders returns the node that holds each service address.
func (o *Observer) Holders() map[netip.Addr]ident.NodeName {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.holders)
}

// Adopters waits until a call has left the nodes after a time, and returns who has taken their calls, first one first.
func (o *Observer) Adopters(ctx context.Context, nodes []ident.NodeName, since trace.Time) ([]ident.NodeName, error) {
	for {
		var adopters []ident.NodeName
		o.mu.Lock()
		for _, m := range o.moves {
			if m.at >= since && slices.Contains(nodes, m.from) && !slices.Contains(adopters, m.to) {
				adopters = append(adopters, m.to)
			}
		}
		moved := o.moved
		o.mu.Unlock()
		if len(adopters) > 0 {
			return adopters, nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return nil, fmt.Errorf("no call left %v", nodes)
		}
	}
}
