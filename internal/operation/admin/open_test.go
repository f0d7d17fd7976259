//go:build open

package admin

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/records/backup"
)

// See journal/bugs/backup-mixes-two-moments.md.
func TestABackupDuringChangesIsOfOneMoment(t *testing.T) {
	h, path := newOffice(t), filepath.Join(t.TempDir(), "backup")
	states := []string{h.holdings()}
	client := h.through(func(response *http.Response) error {
		if response.Request.URL.Path == "/v1/records/packed" {
			h.expect(h.client, "hush", []exchange{{"PATCH /v1/tenants/acme/phones/100", `{"name":"Ann"}`, 200, ""}})
			states = append(states, h.holdings())
			h.greet("acme", "100", 1)
			states = append(states, h.holdings())
		}
		return nil
	})
	_, err := backup.Save(t.Context(), client, backup.File{Path: path}, true, nil)
	nettest.Must(t, err)
	fresh := newEmptyHarness(t).upgraded()
	if nettest.Must(t, fresh.restore(path)); !slices.Contains(states, fresh.holdings()) {
		t.Error("BUG: the backup has the greeting, but not the name that was changed before it")
	}
}
