package backup

import (
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/sounds"
)

func writeAcme(t *testing.T, fill func(*writer) error) File {
	path := filepath.Join(t.TempDir(), "saved")
	nettest.Must(t, write(File{Path: path}, func(w *writer) error {
		_, err := w.begin(header{Format: format}, strings.NewReader(`{"tenants": [{"name": "acme", "domain": "acme.test", "phones": [{"extension": "100", "voicemail": {}}]}]}`))
		nettest.Must(t, err)
		return fill(w)
	}))
	return File{Path: path}
}

func TestOnlyTheProvisioningsOwnSettingsAreLoadedBeforeIt(t *testing.T) {
	keys := []string{"tenant/acme/0/mailbox/100/pin", "tenant/acme/0/queue/600/count-total", "tenant/acme/0/mailbox/105/pin", "tenant/acme/7/mailbox/100/pin", "tenant/zeta/0/mailbox/100/pin"}
	saved, _, err := rehearse(t.Context(), writeAcme(t, func(w *writer) error {
		for _, key := range keys {
			nettest.Must(t, new(Summary).saveNote(api.Note{Key: key, Value: []byte{2}}, w, nil))
		}
		return nil
	}))
	if err != nil || !slices.EqualFunc(saved.settings, keys[:2], func(note api.Note, key string) bool { return note.Key == key }) {
		t.Errorf("got %v, %v", saved.settings, err)
	}
}

func TestARecordingThatEndsDuringABackupHasItsLaterParts(t *testing.T) {
	long := recording.Recording{Heading: recording.Heading{Tenant: notes.Tenant{Name: "acme"}, ID: sounds.ID{Call: "c"}}, LengthMS: 31 * 60_000}
	later, _ := long.LaterParts()
	stored := []api.Note{{Key: later.Prefix + "1", Value: codec.Encode(sounds.File{ID: long.ID}), Lost: true}, {Key: long.Key(), Value: codec.Encode(long)}}
	list := func(from string) iter.Seq2[api.Note, error] {
		return func(yield func(api.Note, error) bool) {
			for i, note := range stored {
				if missed := from == "" && i == 0; !missed && strings.HasPrefix(note.Key, from) && !yield(note, nil) {
					return
				}
			}
		}
	}
	var summary Summary
	writeAcme(t, func(w *writer) error { return summary.saveNotes(list, w, nil) })
	if summary.Recordings != 1 || len(summary.Lost) != 1 {
		t.Errorf("it has not met both notes: %+v", summary)
	}
}

func TestNothingIsRestoredWhereItsOwnerWasDeleted(t *testing.T) {
	saved := tangled(t, "Ann")
	emptied, _, err := saved.With(directory.Change{Prune: true})
	nettest.Must(t, err)
	reopened := saved.Export(true)
	reopened.FormerMailboxes = []directory.FormerMailbox{{Tenant: "acme", Extension: "101", Closed: 1}}
	for _, cluster := range []*directory.Snapshot{emptied, with(t, directory.Open(nil), reopened)} {
		if _, err := restoreParts(t, cluster, saved, 100); err == nil || !strings.Contains(err.Error(), "what was deleted of tenant") {
			t.Errorf("got %v", err)
		}
	}
	if _, err := restoreParts(t, saved, with(t, directory.Open(nil), reopened), 100); err == nil {
		t.Error("a cluster was filled in which the mailbox was never closed")
	}
}
