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

// awaited has, for each call whose sound still waits on a server, the reason to make no file of it. A message would be heard
// without that sound. But only finished files free room, so on full disks a recorded call gets it later.
func (d *deliverer) awaited(ctx context.Context) (w waits, _ error) {
	full, err := d.Copy.Find(ctx, notes.Named(sounds.FullKey))
	if err != nil {
		return w, err
	}
	w = waits{len(full.Notes) > 0, map[ident.CallID]error{}}
	for note, err := range ledger.EachNote(ctx, d.Copy, sounds.WaitingPrefix) {
		if err != nil {
			return w, err
		}
		reason := fmt.Errorf("some of their sound is still on %s", strings.TrimPrefix(note.Key, sounds.WaitingPrefix))
		for _, call := range sounds.WaitingCalls(note.Value, d.Now()) {
			w.calls[call] = reason
		}
	}
	return w, nil
}

type waits struct {
	full  bool
	calls map[ident.CallID]error
}

func (w waits) reason(id sounds.ID, recordedCall bool) error {
	if w.full && recordedCall {
		return nil
	}
	return w.calls[id.Call]
}

func (d *deliverer) awaits(recordedCall bool) func(context.Context, sounds.ID) error {
	return func(ctx context.Context, id sounds.ID) error {
		awaited, err := d.awaited(ctx)
		return cmp.Or(err, awaited.reason(id, recordedCall))
	}
}
