package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/operation/admin/api"
)

// through returns a client of two nodes, whose answers pass through a function.
func (h *harness) through(change func(*http.Response) error) *api.Client {
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: h.client, Rewrite: func(*httputil.ProxyRequest) {}, ModifyResponse: change,
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	})
	proxy.TLS = must(serverTLS(h.secret, config.Node{Name: "s1", Endpoint: ident.Endpoint{AddrPort: netip.MustParseAddrPort("127.0.0.1:7400")}}))
	proxy.StartTLS()
	h.Cleanup(proxy.Close)
	return must(api.NewClient(slices.Repeat([]string{proxy.Listener.Addr().String()}, 2), h.token))
}

// losingAnAnswer returns a client whose first write is carried out by a node that dies before it answers.
func (h *harness) losingAnAnswer(then func()) *api.Client {
	var lost atomic.Bool
	return h.through(func(response *http.Response) error {
		if response.Request.Method == http.MethodGet || lost.Swap(true) {
			return nil
		}
		then()
		return errors.New("the node has died")
	})
}

func (h *harness) endCall(owned cluster.Owned) {
	must(ledgertest.Submit(h.sessions[owned.Owner], &ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(owned), End: true}}}))
}

func TestACommandWhoseAnswerIsLostReportsWhatHappened(t *testing.T) {
	h := newHarness(t)
	issued, err := h.losingAnAnswer(func() {}).Issue(t.Context(), api.Grant{Name: "portal"})
	if err != nil {
		t.Fatal("token create:", err)
	}
	h.expect(must(api.NewClient(h.client.Addresses(), issued.Token)), "!", []exchange{{"GET /v1/token", "", 200, "portal"}})
	if _, err := h.client.Issue(t.Context(), api.Grant{Name: "portal"}); statusOf(err) != http.StatusConflict {
		t.Error("another token of that name:", err)
	}
	if err := h.losingAnAnswer(func() {}).Revoke(t.Context(), "portal"); err != nil {
		t.Error("token revoke:", err)
	}
	owned := h.addCall("c1", "acme", h.nodes[1])
	if err := h.losingAnAnswer(func() { h.endCall(owned) }).HangUp(t.Context(), "c1"); err != nil {
		t.Error("hangup:", err)
	}
	for _, err := range []error{h.losingAnAnswer(func() {}).Revoke(t.Context(), "typo"), h.losingAnAnswer(func() {}).HangUp(t.Context(), "typo")} {
		if statusOf(err) != http.StatusNotFound {
			t.Error("what never was:", err)
		}
	}
}

func TestHistoryThatIsCutInItsFirstSnapshotMissesNothing(t *testing.T) {
	h := newHarness(t)
	for _, id := range []ident.CallID{"c0", "c1", "c2"} {
		h.addCall(id, "acme", h.nodes[1])
	}
	var streams atomic.Int32
	client := h.through(func(response *http.Response) error {
		if response.Request.URL.Path != "/v1/history" || streams.Add(1) > 1 {
			return nil
		}
		start := make([]byte, 1000)
		_, err := io.ReadFull(response.Body, start)
		_ = response.Body.Close()
		response.Body = io.NopCloser(bytes.NewReader(start))
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	seen, want := map[string]int{}, 3*len(h.nodes) // A server, an address and a call for each.
	_ = client.History(ctx, api.Position{}, func(event api.Event) error {
		if seen[event.Key]++; seen[event.Key] > 1 {
			t.Error("twice:", event.Key)
		}
		if len(seen) == want {
			cancel()
		}
		return nil
	})
	if len(seen) != want {
		t.Errorf("it saw only %v", seen)
	}
}
