package member

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/store/probe"
	"stayline/internal/store/replica"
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
	// Merge adds to the ledger the records that only an old copy of it has, which replay loads into a machine.
	// A copy that was alone may have gone on without a fork.
	Merge(ctx context.Context, replay func(replica.Machine) error, alone bool) error
	// Merging reports whether the archive has records that the ledger's present history lacks.
	Merging(ctx context.Context) (bool, error)
}

const (
	// askLacks is answered by Member.LacksRecords if it is asked for an operator. A leader of level 2 also asks it
	// before it lets a learner vote, which nothing in the archive may hold up.
	askLacks      probe.Method[lacksQuestion, string] = "/member/lacks"
	lacksPatience                                     = time.Second
)

type lacksQuestion struct {
	Operator bool `cbor:"210,keyasint,omitempty" level:"1"`
}

func (m *Member) serveArchive(mux *http.ServeMux) {
	m.archive.Serve(mux)
	askLacks.Serve(mux, func(_ context.Context, asked lacksQuestion) (string, error) {
		if asked.Operator {
			return m.LacksRecords(), nil
		}
		return "", nil
	})
}

// LacksRecords says why a member with an archive does not list every call record. It is empty when it does.
func (m *Member) LacksRecords() string {
	reason := m.archive.Lacks()
	if paths := m.site.unmerged(); reason == "" && len(paths) > 0 {
		return "it is merging back those in " + paths[0]
	}
	return reason
}

// lacksAt asks another member. One that keeps no archive lacks nothing.
func lacksAt(ctx context.Context, client *probe.Client, member cluster.Member) string {
	ctx, cancel := context.WithTimeout(ctx, lacksPatience)
	defer cancel()
	reason, err := askLacks.Call(ctx, client, member.Endpoint, lacksQuestion{Operator: true})
	if err != nil && !errors.Is(err, probe.ErrUnknownMethod) {
		return "it does not answer"
	}
	return reason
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
