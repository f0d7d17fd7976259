package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store/probe"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/voter"
)

// Archive is the member's copy of the call records.
type Archive interface {
	// Serve adds the archive's methods to the member's probe port.
	Serve(mux *http.ServeMux)
	// HeldBy returns an error unless a majority of these members hold every record that has left the store, and have
	// just read their files to be sure.
	HeldBy(ctx context.Context, members []cluster.Member) error
	// Lacks says why the archive does not hold every record that has left the store. It is empty when it does.
	Lacks() string
	// Rescue adds to the ledger the records that wait in an old copy of it, which replay loads into a machine.
	Rescue(ctx context.Context, replay func(replica.Machine) error) error
}

const (
	askLacks       probe.Method[struct{}, string] = "/member/lacks"
	lacksPatience                                 = time.Second
	rescuePatience                                = time.Minute
)

func serveArchive(mux *http.ServeMux, archive Archive) {
	archive.Serve(mux)
	askLacks.Serve(mux, func(context.Context, struct{}) (string, error) { return archive.Lacks(), nil })
}

// lacksAt is Archive.Lacks of another member. One that keeps no archive lacks nothing.
func lacksAt(ctx context.Context, client *probe.Client, member cluster.Member) string {
	ctx, cancel := context.WithTimeout(ctx, lacksPatience)
	defer cancel()
	reason, err := askLacks.Call(ctx, client, member.Endpoint, struct{}{})
	if err != nil && !errors.Is(err, probe.ErrUnknownMethod) {
		return "it does not answer"
	}
	return reason
}

// promoteIfWhole keeps a learner from voting until it holds the call records. Whoever replaces disks in turn
// goes on to the next when this one votes.
func (m *supervisor) promoteIfWhole(ctx context.Context, r server, s seat) error {
	if reason := lacksAt(ctx, m.client.Probe(), s.Member); reason != "" {
		return fmt.Errorf("%s does not hold every call record: %s", s.Member.Name, reason)
	}
	return r.promote(ctx, s)
}

// The root holds no call records.
func (*rootLog) rescue(context.Context) {}

// rescue may fail, since the others may have no room for the records until this member has joined them.
func (l *ledgerLog) rescue(ctx context.Context) {
	if l.archive == nil || l.open == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	if err := l.archive.Rescue(ctx, func(machine replica.Machine) error { return voter.Replay(l.open, machine) }); err != nil {
		l.log.Error("call records that waited in the member's old ledger may not all be merged back", "error", err)
	}
}

// noteArchives asks the members that are up what they lack.
func (o Operator) noteArchives(ctx context.Context, states []State) {
	var asking sync.WaitGroup
	for i, state := range states {
		if state.Role != Down && state.Role != Leaving {
			asking.Go(func() {
				states[i].LacksRecords = lacksAt(ctx, o.Client.Probe(), cluster.Member{Name: state.Name, Endpoint: state.Endpoint})
			})
		}
	}
	asking.Wait()
}
