package backup

import (
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

func TestABackupHasNoMailboxThatIsNewerThanItsProvisioning(t *testing.T) {
	var summary Summary
	nettest.Must(t, write(File{Path: filepath.Join(t.TempDir(), "saved")}, func(w *writer) error {
		_, err := w.begin(header{Format: format}, strings.NewReader(`{"tenants": [{"name": "acme", "phones": [{"extension": "100", "voicemail": {}}]}],
			"former_mailboxes": [{"tenant": "acme", "extension": "100", "closed": 1}]}`))
		for earlier := range uint32(3) {
			draft := mailbox.Draft{Box: mailbox.Box{Tenant: notes.Tenant{Name: "acme"}, Extension: "100", Earlier: earlier}, ID: sounds.ID{Call: "c", Take: earlier}}
			for _, note := range draft.Deliver(sounds.File{ID: draft.ID, Samples: 8000}).Put {
				nettest.Must(t, summary.saveNote(api.Note{Key: note.Key, Value: note.Value}, w, func(Summary) {}))
			}
		}
		return err
	}))
	if summary.Messages != 2 {
		t.Errorf("it has %d messages, and not just those of the closed mailbox and the present one", summary.Messages)
	}
}
