package admin

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records/backup"
	"stayline/internal/sounds"
)

func (h *harness) backUp(withSound bool) string {
	path := filepath.Join(h.TempDir(), "backup")
	must(backup.Save(h.Context(), h.client, backup.File{Path: path}, withSound, nil))
	return path
}

func (h *harness) restore(path string) error {
	_, err := backup.Restore(h.Context(), h.client, backup.File{Path: path}, false, nil)
	return err
}

// holdings is all that a backup must bring back, but for the records.
func (h *harness) holdings() string {
	lines := []string{must(h.text(h.client, "GET", "/v1/export/complete", ""))}
	for note, err := range api.List[api.Note](h.Context(), h.client, "/v1/notes", url.Values{}) {
		nettest.Must(h, err)
		lines = append(lines, fmt.Sprintf("%s %x %d", note.Key, note.Value, len(note.Audio)))
	}
	return strings.Join(lines, "\n")
}

func (h *harness) greet(tenant, extension string, seconds int64) (status int) {
	file := append(sounds.WAVHeader(1, 8000*seconds, 0), make([]byte, 16000*seconds)...)
	request := must(http.NewRequestWithContext(h.Context(), http.MethodPut, fmt.Sprintf("/v1/tenants/%s/mailboxes/%s/greeting", tenant, extension), bytes.NewReader(file)))
	request.Header.Set("Content-Type", "audio/wav")
	return h.statusFrom(h.client, request)
}

func (h *harness) statusFrom(sender http.RoundTripper, request *http.Request) int {
	response, err := sender.RoundTrip(request)
	if err != nil {
		h.Error(err)
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

const office = `{"domain":"acme.example","phones":[{"extension":"100","password":"x","voicemail":{}}],"queues":[{"extension":"600","agents":["100"]}]}`

func newOffice(t *testing.T) *harness {
	h := newHarness(t).upgraded()
	h.expect(h.client, "hush", []exchange{{"PUT /v1/tenants/acme", office, 200, ""}, {"PUT /v1/tenants/acme/agents/100", `{"status":"out"}`, 200, ""}})
	return h
}

func TestAClusterTakesOnlyOneBackup(t *testing.T) {
	old, fresh := newOffice(t), newEmptyHarness(t).upgraded()
	nettest.Must(t, fresh.restore(old.backUp(true)))
	monday := old.holdings()
	if status := old.greet("acme", "100", 2); status != http.StatusNoContent {
		t.Fatalf("the greeting got %d", status)
	}
	if err := fresh.restore(old.backUp(true)); statusOf(err) != http.StatusConflict || fresh.holdings() != monday {
		t.Errorf("got %v, and the cluster has %s", err, fresh.holdings())
	}
}

func TestARestoreThatIsRunAgainKeepsWhatPhonesHaveSet(t *testing.T) {
	old, fresh := newOffice(t), newEmptyHarness(t).upgraded()
	saved := old.backUp(false)
	nettest.Must(t, fresh.restore(saved))
	const phone, agent = " /v1/tenants/acme/phones/100", " /v1/tenants/acme/agents/100"
	fresh.expect(fresh.client, "hush", []exchange{
		{"GET" + agent, "", 200, `"out"`},
		{"PUT" + agent, `{"status":"in"}`, 200, ""},
		{"PATCH" + phone, `{"do_not_disturb":true,"forward":{"always":"+12025550123"}}`, 200, ""},
		{"PATCH /v1/tenants/acme", `{"night":true}`, 200, ""},
		{"DELETE /v1/trunks/main", "", 200, ""},
	})
	nettest.Must(t, fresh.restore(saved))
	fresh.expect(fresh.client, "hush", []exchange{
		{"GET" + agent, "", 200, `"in"`},
		{"GET" + phone, "", 200, `"do_not_disturb":true,"forward":{"always"`},
		{"GET /v1/tenants/acme", "", 200, `"night":true`},
		{"GET /v1/trunks/main", "", 200, ""},
		{"PATCH" + phone, `{"name":"Ann"}`, 200, ""},
	})
	if err := fresh.restore(saved); err == nil || !strings.Contains(err.Error(), "such as phone 100 of acme") {
		t.Errorf("got %v", err)
	}
}

func TestStatusesAreInPlaceOnceARestoredQueueIs(t *testing.T) {
	old, fresh := newOffice(t), newEmptyHarness(t).upgraded()
	old.greet("acme", "100", 1)
	fresh.mailboxes.Files.(*memoryFiles).full.Store(true)
	if err := fresh.restore(old.backUp(true)); statusOf(err) != http.StatusInsufficientStorage {
		t.Errorf("the restore was not interrupted: %v", err)
	}
	fresh.expect(fresh.client, "hush", []exchange{{"GET /v1/tenants/acme/agents/100", "", 200, `"out"`}})
}

func TestAPartWithoutItsRecordingIsNotRestored(t *testing.T) {
	old, fresh := newOffice(t), newEmptyHarness(t).upgraded()
	without, audio := old.holdings(), []byte("speech")
	part := sounds.NewFile(sounds.ID{Call: "cfef8bcf23578358a6fd747c", Part: 1}, audio)
	stray := []api.Note{{Key: "tenant/acme/0/recording-part/" + part.ID.String(), Value: codec.Encode(part), Audio: audio}}
	nettest.Must(t, old.client.Do(t.Context(), api.Request{Method: http.MethodPost, Path: "/v1/notes", Body: stray}, nil))
	if nettest.Must(t, fresh.restore(old.backUp(true))); fresh.holdings() != without {
		t.Errorf("the cluster has %s", fresh.holdings())
	}
}

func TestASmallBackupIsTakenFromANodeOfTheLastRelease(t *testing.T) {
	h := newHarness(t)
	h.atLevelTwo()
	earlier := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: h.client, Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Path = strings.Replace(r.In.URL.Path, "/v1/notes", "/v1/tokens", 1) // That list takes only the parameters of paging.
	}})
	earlier.TLS = must(serverTLS(h.secret, config.Node{Name: "s1", Endpoint: h.nodes[0].Endpoint}))
	earlier.EnableHTTP2 = true
	earlier.StartTLS()
	defer earlier.Close()
	summary, err := backup.Save(t.Context(), h.client.At(earlier.Listener.Addr().String()), backup.File{Path: filepath.Join(t.TempDir(), "backup")}, false, nil)
	if err != nil || !summary.LacksSettings {
		t.Errorf("got %+v, %v", summary, err)
	}
}
