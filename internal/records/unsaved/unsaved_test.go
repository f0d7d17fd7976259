package unsaved

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/records"
)

type archive struct {
	records.Reader
	has ident.CallID
	err error
}

func (a archive) List(_ context.Context, query records.Query) (page records.Page, _ error) {
	if query.ID == a.has {
		page.Records = []records.Record{{ID: a.has}}
	}
	return page, a.err
}

func TestOnlyTheLastFileOfACallWithoutARecordIsRecovered(t *testing.T) {
	dir, log := t.TempDir()+"/unsaved", slog.New(slog.DiscardHandler)
	folder := Open(dir, log)
	ended, end := context.WithCancel(t.Context())
	end()
	expect := func(stored archive, want map[ident.CallID]string) {
		t.Helper()
		got := map[ident.CallID]string{}
		restarted := Open(dir, log)
		err := restarted.Recover(t.Context(), stored, func(id ident.CallID, file []byte) error {
			got[id] = string(file)
			return nil
		})
		restarted.Write(ended)
		if !errors.Is(err, stored.err) || !maps.Equal(got, want) {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	}
	expect(archive{}, nil)
	for _, puts := range []map[ident.CallID][]byte{{"a": []byte("1"), "b": []byte("1"), "c": []byte("1")}, {"a": []byte("2"), "b": nil, "d": nil}} {
		for id, file := range puts {
			folder.Put(id, file)
		}
		folder.Write(ended)
	}
	expect(archive{err: errors.New("no member answers")}, nil)
	expect(archive{has: "c"}, map[ident.CallID]string{"a": "2"})
	expect(archive{}, map[ident.CallID]string{"a": "2"})
}
