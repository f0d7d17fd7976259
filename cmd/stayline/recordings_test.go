package main

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/operation/admin/api"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// recordCall stores a call of two seconds, of which the second is lost.
func (f *office) recordCall(n int, tenant, party string) string {
	id := sounds.ID{Call: ident.CallID(fmt.Sprintf("%024x", n))}
	commit := func(txn notes.Txn) {
		f.await("the ledger takes it", func() bool {
			results, err := f.book.Commit(f.Context(), txn)
			return err == nil && results[0].Done
		})
	}
	commit(mailbox.Draft{ID: id, At: time.Now(), Upload: true}.Begin(0, 0)) // Members leave an upload alone, as they do the draft of a live call.
	chunk := media.Chunk{File: id.String(), Audio: bytes.Repeat([]byte{0x20}, media.Channels*media.SampleRate)}
	f.await("the members take a chunk", func() bool { return f.sounds.Put(f.Context(), chunk) == nil })
	draft := recording.Draft{Heading: recording.Heading{Tenant: notes.Tenant{Name: tenant}, ID: id, At: media.InstantOf(time.Now()), Parties: []string{party}}}
	draft.Mark(draft.Began().Add(2*time.Second), recording.Stopped)
	commit(draft.Update())
	return id.String()
}

func TestRecordingsAreKeptFromOtherTenantsAndAreInBackups(t *testing.T) {
	t.Parallel()
	f := newOffice(newOperator(t), func(*config.Node) {})
	f.write("office.yaml", withMailboxes)
	f.run("apply office.yaml --dir c", 0, "")
	first, second, others := f.recordCall(1, "acme", "101"), f.recordCall(2, "acme", "102"), f.recordCall(3, "beta", "101")
	f.await("all are listed", func() bool { return strings.Count(f.run("recordings --json --dir c", 0, ""), `"lost_ms":1000`) == 3 })

	client, err := api.NewClient(f.cluster.Addresses(), api.Token(strings.TrimSpace(f.run("token create acme --tenant acme --dir c", 0, "stayline_"))))
	nettest.Must(t, err)
	defer client.Close()
	for _, step := range []struct {
		request string
		status  int
		has     string
	}{
		{"GET ?limit=1", 200, `"next":`}, {"GET ?q=102", 200, `[{"id":"` + second}, {"GET ?call_id=" + second[:24], 200, `[{"id":"` + second},
		{"GET ?since=2999-01-01T00:00:00Z", 200, `"items":[]`}, {"GET ?call_id=" + others[:24], 200, `"items":[]`}, {"GET ?tenant=beta", 403, ""},
		{"GET ?cursor=dGVuYW50L2JldGEv", 200, `"items":[]`}, {"GET /" + others, 404, ""}, {"GET /" + others + "/audio", 404, ""}, {"DELETE /" + others, 404, ""},
		{"GET /" + first + "/audio", 200, "lost (both)"}, {"DELETE /" + second, 200, ""}, {"GET /" + second, 404, ""}, {"GET /..%2F", 404, ""},
	} {
		method, path, _ := strings.Cut(step.request, " ")
		if status, body := request(t, client, method, "/v1/recordings"+path, nil); status != step.status || !strings.Contains(string(body), step.has) {
			t.Errorf("%s answers %d: %.200s", step.request, status, body)
		}
	}

	f.run("backup --unencrypted saved --dir c", 0, "saved 2 recordings")
	fresh := newOperator(t)
	defer upAlone(fresh)()
	fresh.run("restore "+filepath.Join(f.folder, "saved")+" --dir c", 0, "restored 2 recordings")
	for _, path := range []string{"/v1/recordings", "/v1/recordings/" + first + "/audio"} {
		_, before := request(t, f.client(), "GET", path, nil)
		if _, after := request(t, fresh.client(), "GET", path, nil); !bytes.Equal(before, after) {
			t.Errorf("%s differs after the restore", path)
		}
	}
}
