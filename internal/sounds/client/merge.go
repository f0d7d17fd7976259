package client

import (
	"context"
	"errors"
	"time"

	"stayline/internal/sounds"
	"stayline/internal/store/probe"
)

// AskMerge returns once the chunks are part of their stored file. A build of level 4 does not serve it.
const AskMerge probe.Method[Merging, Done] = "/sounds/merge"

// Merging has the chunks that waited on a server.
type Merging struct {
	ID     sounds.ID      `cbor:"1,keyasint" level:"5"`
	Chunks []sounds.Chunk `cbor:"2,keyasint" level:"5"`
}

// They cross the link once, and a member's own steps have their limits. So these only bound the wait for one that never answers.
const mergePatience, slowestMergeRate = 2 * time.Minute, 1 << 10

// Merge asks one member, for as long as that lives.
func (c *Client) Merge(ctx context.Context, id sounds.ID, chunks []sounds.Chunk) error {
	members := c.liveFirst(c.Members())
	if len(members) == 0 {
		return noMajority(nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, size := make(chan answer[Done], 1), time.Duration(Recorded{Chunks: chunks}.Size())
	ask(ctx, c.lanes.puts, AskMerge, members[0], mergePatience+size*time.Second/slowestMergeRate, Merging{id, chunks}, answers)
	for {
		select {
		case a := <-answers:
			return a.err
		case <-time.After(patience):
			if !c.Alive(members[0]) {
				return errors.New("the member that merges it does not answer")
			}
		}
	}
}
