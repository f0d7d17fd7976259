package voicemail_test

import (
	"testing"

	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

func TestSettingsAreExportedWithoutSound(t *testing.T) {
	s := newSite(t, nil)
	s.provisionRecording(directory.Tenant{}, nil)
	s.recordCall("acme", 0)
	key := notes.Tenant{Name: "acme"}.Key("agent/100/away")
	must(s.Commit(t.Context(), notes.Txn{Put: []notes.Note{{Key: key, Value: []byte{1}}}}))
	if items, _, err := s.ExportSettings(t.Context(), s.dir.Load(), "", 100); err != nil || len(items) != 1 || items[0].Note.Key != key {
		t.Errorf("got %d items, %v", len(items), err)
	}
}
