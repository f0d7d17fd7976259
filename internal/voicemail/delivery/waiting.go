package delivery

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
)

// awaited has, for each call whose sound still waits on a server, the reason to make no file of it. Full disks wait for
// nobody, since only finished files free their room.
func (d *deliverer) awaited(ctx context.Context) (map[ident.CallID]error, error) {
	if full, err := d.Copy.Find(ctx, notes.Named(sounds.FullKey)); err != nil || len(full.Notes) > 0 {
		return nil, err
	}
	calls := map[ident.CallID]error{}
	for note, err := range ledger.EachNote(ctx, d.Copy, sounds.WaitingPrefix) {
		if err != nil {
			return nil, err
		}
		reason := fmt.Errorf("some of their sound is still on %s", strings.TrimPrefix(note.Key, sounds.WaitingPrefix))
		for _, call := range sounds.WaitingCalls(note.Value, d.Now()) {
			calls[call] = reason
		}
	}
	return calls, nil
}

func (d *deliverer) awaits(ctx context.Context, id sounds.ID) error {
	awaited, err := d.awaited(ctx)
	return cmp.Or(err, awaited[id.Call])
}
