package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/sounds"
	"stayline/internal/store/probe"
)

const (
	// A member gives up a fetch from S3 that stalls. So these only bound the wait for a member that never answers.
	fetchPatience    = 30 * time.Second
	slowestFetchRate = 16 << 10
	// loneFetchRate says for how long one member fetches alone, since a second would share its link.
	loneFetchRate = 128 << 10
)

// Load returns a file's contents, or sounds.ErrMissing if every member says that it has none, or S3 has lost it.
func (c *Client) Load(ctx context.Context, file sounds.File) ([]byte, error) {
	members := c.Members()
	if len(members) == 0 {
		return nil, noMajority(nil)
	}
	return c.LoadFrom(ctx, members, file)
}

// LoadFrom is Load from some members.
func (c *Client) LoadFrom(ctx context.Context, members []cluster.Member, file sounds.File) ([]byte, error) {
	got, err := c.inTurn(ctx, members, search{c.lanes.gets, Getting{File: file, Near: true}, askNextAfter, patienceFor(file)})
	if size := time.Duration(file.Samples) * time.Second; got.Moved {
		got, err = c.inTurn(ctx, members, search{c.lanes.fetches, Getting{File: file}, askNextAfter + size/loneFetchRate, fetchPatience + size/slowestFetchRate})
	}
	return got.Audio, err
}

// search is one way to ask for a file.
type search struct {
	lane    *probe.Client
	request Getting
	// No other member is asked until a live one has been silent for alone. Each has patience to answer.
	alone, patience time.Duration
}

// inTurn asks one member after another, until one has the file or, in a search that is Near, says that it has been moved.
func (c *Client) inTurn(ctx context.Context, members []cluster.Member, s search) (Got, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members = c.liveFirst(members)
	answers, failure := make(chan answer[Got], len(members)), sounds.ErrMissing
	var nextAt time.Time
	var lost bool // A member's bucket lacks it, so one that is dead would find no more.
	for asked, heard := 0, 0; heard < len(members); {
		if asked < len(members) && (!time.Now().Before(nextAt) || !c.Alive(members[asked-1])) {
			if lost && asked == heard && !c.Alive(members[asked]) {
				break
			}
			ask(ctx, s.lane, AskGet, members[asked], s.patience, s.request, answers)
			asked, nextAt = asked+1, time.Now().Add(s.alone)
		}
		select {
		case <-time.After(askNextAfter):
		case a := <-answers:
			switch heard, nextAt = heard+1, (time.Time{}); {
			case a.err != nil:
				failure = a.err
			case s.request.File.Is(a.value.Audio):
				return Got{Audio: a.value.Audio}, nil
			case a.value.Moved && s.request.Near:
				return Got{Moved: true}, nil
			case a.value.Moved:
				lost = true
			}
		}
	}
	return Got{}, failure
}

func (c *Client) liveFirst(members []cluster.Member) []cluster.Member {
	var live, silent []cluster.Member
	for _, i := range rand.Perm(len(members)) {
		if c.Alive(members[i]) {
			live = append(live, members[i])
		} else {
			silent = append(silent, members[i])
		}
	}
	return slices.Concat(live, silent)
}
