package queues

import (
	"context"

	"stayline/internal/base/codec"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

// baselineKey is that of the outcomes which deleted queues have left in an extension's counts. It sorts before those counts,
// so that a backup never has a baseline above them.
func (c Centre) baselineKey(extension string) string {
	return c.tenant().Key("queue/" + extension + "/baseline")
}

// tally is Tally with each queue's baseline, as it is stored.
func (c Centre) tally(ctx context.Context, queues []directory.Queue) (_ ledger.Tallied, baselines [][]byte, _ error) {
	query := Tally(c.tenant(), queues)
	counts := len(query.Keys)
	for _, q := range queues {
		query.Keys = append(query.Keys, c.baselineKey(q.Extension))
	}
	found, err := ledger.Get(ctx, c.Log, query)
	if err != nil {
		return found, nil, err
	}
	return found, found.Values[counts:], nil
}

// Restarts returns, by extension, what makes queues that are about to be added count from 0. It needs level 3.
func (c Centre) Restarts(ctx context.Context, queues []directory.Queue) (map[string]notes.Txn, error) {
	found, baselines, err := c.tally(ctx, queues)
	txns := map[string]notes.Txn{}
	for i, was := range baselines {
		if left, key := CountsIn(found, i, c.Now).outcomes(), c.baselineKey(queues[i].Extension); left != (outcomes{}) {
			txns[queues[i].Extension] = notes.Txn{If: []notes.Condition{{Key: key, Value: was}}, Put: []notes.Note{{Key: key, Value: codec.Encode(left)}}}
		}
	}
	return txns, err
}

// beyond returns what a reading has over a baseline, which is nothing if it was taken before that.
func (o outcomes) beyond(base outcomes) outcomes {
	return outcomes{
		max(0, o.Answered-base.Answered), max(0, o.Abandoned-base.Abandoned), max(0, o.CalledBack-base.CalledBack),
		max(0, o.Overflowed-base.Overflowed), max(0, o.AnsweredWaitMS-base.AnsweredWaitMS),
	}
}
