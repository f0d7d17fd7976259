package admin

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
)

func (h *harness) text(client *api.Client, method, target, body string) (string, error) {
	parsed := must(url.Parse(target))
	request := api.Request{Method: method, Path: parsed.EscapedPath(), Query: parsed.Query()}
	if body != "" {
		request.Body = json.RawMessage(body)
	}
	var text []byte
	err := client.Stream(h.Context(), request, func(answer io.Reader) (err error) {
		text, err = io.ReadAll(answer)
		return err
	})
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Error(), err
	}
	return string(text), err
}

type exchange struct {
	request, body string
	status        int
	has           string
}

func (h *harness) expect(client *api.Client, never string, exchanges []exchange) {
	h.Helper()
	for _, e := range exchanges {
		method, target, _ := strings.Cut(e.request, " ")
		text, err := h.text(client, method, target, e.body)
		if statusOf(err) != e.status || !strings.Contains(text, e.has) || err == nil && strings.Contains(text, never) {
			h.Errorf("%s %s: want %d with %q, got %d %.300s %v", e.request, e.body, e.status, e.has, statusOf(err), text, err)
		}
	}
}

func TestProvisioningOperations(t *testing.T) {
	h := newHarness(t)
	h.expect(h.client, "carrier-secret", []exchange{
		{"PUT /v1/tenants/new%20co", `{"domain":"new.example"}`, 200, `"added":1`},
		{"PUT /v1/tenants/new%20co/phones/007", `{"password":"p","name":"<b>"}`, 200, `"added":1`},
		{"GET /v1/tenants/new%20co/phones/007", "", 200, `{"tenant":"new co","extension":"007","name":"<b>"}`},
		{"PUT /v1/tenants/new%20co/groups/1", `{"members":["007"]}`, 200, `"added":1`},
		{"PUT /v1/numbers/+12025550300", `{"tenant":"new co","destination":"1"}`, 200, `"added":1`},
		{"PUT /v1/routes/+1?tenant=acme", `{"trunks":["main"]}`, 200, `"added":1`},
		{"PUT /v1/emergency/911", `{"trunks":["main"]}`, 200, `"added":1`},
		{"PUT /v1/trunks/main", `{"host":"192.0.2.9","username":"u","sources":["192.0.2.0/24"]}`, 200, `"fields":["host","sources"]`},
		{"GET /v1/trunks", "", 200, "192.0.2.0/24"},
		{"GET /v1/export", "", 200, "192.0.2.9"},
		{"GET /v1/routes/+1", "", 404, "no route +1"},
		{"GET /v1/numbers?q=0300", "", 200, `[{"tenant":"new co"`},
		{"PUT /v1/tenants/nobody/phones/1", `{"password":"p"}`, 404, "no tenant"},
		{"PUT /v1/tenants/acme/phones/1", `{"extension":"2"}`, 422, "the body says"},
		{"PUT /v1/tenants/acme/phones/1", `{"pasword":"p"}`, 422, "pasword"},
		{"PUT /v1/tenants/acme/phones/1", `{"password":"p","caller_id":"5"}`, 422, "body.caller_id"},
		{"PUT /v1/tenants/acme/phones/1", `"` + strings.Repeat("x", 1<<20) + `"`, 413, "too large"},
		{"GET /v1/phones?tennant=acme", "", 422, "tennant"},
		{"GET /v1/phones?limit=5001", "", 422, "limit"},
		{"GET /v1/phones?cursor=*", "", 400, "cursor"},
		{"DELETE /v1/trunks/main", "", 422, "still needs trunk main"},
		{"POST /v1/changes?dry_run=true", `{"prune":true}`, 200, `"deleted":13`},
		{"DELETE /v1/tenants/new%20co", "", 200, `"deleted":4`},
		{"DELETE /v1/tenants/new%20co", "", 404, "no tenant"},
		{"GET /metrics", "", 200, "stayline_provisioning_version"},
	})
	if text, _ := h.text(h.client, "GET", "/v1/export/complete", ""); !strings.Contains(text, "carrier-secret") {
		t.Errorf("an omitted password was lost: %s", text)
	}
}

func TestAChangeReturnsOnceEveryLiveServerHasIt(t *testing.T) {
	h := newHarness(t)
	h.nodes[2].stop()
	done := make(chan api.Changed)
	go func() {
		done <- must(h.client.Change(t.Context(), directory.Change{Phones: []directory.PhoneRow{{Tenant: "acme", Extension: "5", Password: "x"}}}))
	}()
	select {
	case <-done:
		t.Fatal("it returned while a server with a lease lacked the change")
	case <-time.After(300 * time.Millisecond):
	}
	must(h.store.Do(t.Context(), cluster.Fence(h.view.Load().Servers[h.nodes[2].Incarnation])))
	<-done
	for _, node := range h.nodes[:2] {
		if _, found := node.provisioning.Current().Phone("acme", "5"); !found {
			t.Errorf("%s lacks the phone", node.Name)
		}
	}
}

func TestPagesCoverAListOnce(t *testing.T) {
	h := newHarness(t)
	var change directory.Change
	for i := range 20 {
		change.Phones = append(change.Phones, directory.PhoneRow{Tenant: "acme", Extension: fmt.Sprint(200 + i), Password: "x"})
		change.Numbers = append(change.Numbers, directory.NumberRow{Tenant: "acme", Number: fmt.Sprint("+1202555", 1000+i), Destination: "100"})
		h.addCall(ident.CallID(fmt.Sprint("c", i)), []string{"acme", "beta"}[i%2], h.nodes[i%3])
		binding := registrar.Binding{Tenant: "acme", Extension: fmt.Sprint(200 + i), Flow: sip.Flow{Local: netip.AddrPortFrom(h.nodes[2*(i%2)].address, 5060)}}
		must(ledger.Do(t.Context(), h.ledger, &ledger.Bind{Phone: registrar.Stored(binding)}))
	}
	must(h.client.Change(t.Context(), change))
	for target, want := range map[string]int{
		"/v1/phones?": 22, "/v1/phones?tenant=acme": 21, "/v1/phones?q=21": 10, "/v1/numbers?": 22, "/v1/numbers?tenant=acme": 21,
		"/v1/registrations?": 20, "/v1/registrations?tenant=acme": 20, "/v1/registrations?address=" + h.nodes[2].address.String(): 10,
		"/v1/tenants?tenant=beta": 1, "/v1/calls?": 20, "/v1/calls?all=true&node=s1": 7, "/v1/calls?tenant=beta": 10, "/v1/calls?node=s3": 6, "/v1/calls?q=C1": 11,
	} {
		path, query, _ := strings.Cut(target, "?")
		var items []string
		for item, err := range api.List[json.RawMessage](t.Context(), h.client, path, must(url.ParseQuery(query+"&limit=3"))) {
			items = append(items, string(must(item, err)))
		}
		if slices.Sort(items); len(items) != want || len(slices.Compact(items)) != want {
			t.Errorf("%s gave %d items, want %d", target, len(items), want)
		}
	}
}

func TestEveryOperationChecksTheToken(t *testing.T) {
	h := newHarness(t)
	revoked, _ := h.issue(api.Grant{Name: "old"})
	reader, _ := h.issue(api.Grant{Name: "reader", ReadOnly: true})
	must(h.text(h.client, "DELETE", "/v1/tokens/old", ""))
	h.eventually("the token is revoked", func() bool { _, err := h.text(revoked, "GET", "/v1/token", ""); return err != nil })
	_, description := newService(Config{}, nil, nil).routes(newRouter(nil, nil))
	var paths map[string]map[string]any
	if err := json.Unmarshal(must(json.Marshal(description.Paths)), &paths); err != nil || len(paths) < 20 {
		t.Fatal(len(paths), err)
	}
	for path, methods := range paths {
		for method := range methods {
			method, target := strings.ToUpper(method), strings.NewReplacer("{", "", "}", "").Replace(path)
			if _, err := h.text(revoked, method, target, ""); (statusOf(err) == 401) == (path == "/healthz" || path == "/readyz") {
				t.Errorf("%s %s without a valid token: %v", method, path, err)
			}
			if method != "GET" || path == "/v1/export/complete" {
				h.expect(reader, "", []exchange{{method + " " + target, "", 403, "read-only"}})
			}
		}
	}
	stranger := must(api.NewClient([]string{h.nodes[0].admin()}, must(RootToken(keys.NewSecret()))))
	if _, err := stranger.Status(t.Context()); !errors.Is(err, api.ErrOtherCluster) {
		t.Errorf("a client showed its token to another cluster: %v", err)
	}
}

func TestATenantsTokenSeesOnlyItsTenant(t *testing.T) {
	h := newHarness(t)
	h.records = []records.Record{{ID: "r1", Tenant: "acme", EndedAt: time.Now()}, {ID: "r2", Tenant: "beta", EndedAt: time.Now()}}
	h.addCall("own", "acme", h.nodes[0])
	h.addCall("other", "beta", h.nodes[0])
	client, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	h.expect(client, "beta", []exchange{
		{"GET /v1/tenants", "", 200, "acme"}, {"GET /v1/phones", "", 200, "acme"}, {"GET /v1/numbers", "", 200, "acme"},
		{"GET /v1/calls", "", 200, "own"}, {"GET /v1/records", "", 200, "r1"}, {"GET /v1/records.csv", "", 200, "r1"},
		{"GET /v1/records?id=r2", "", 200, "[]"}, {"GET /v1/phones?tenant=beta", "", 403, ""}, {"GET /v1/registrations?tenant=beta", "", 403, ""},
		{"GET /v1/tenants/beta", "", 404, ""}, {"GET /v1/tenants/beta/phones/100", "", 404, ""}, {"GET /v1/numbers/+12025550200", "", 404, ""},
		{"GET /v1/calls/other", "", 404, ""}, {"DELETE /v1/calls/other", "", 404, ""}, {"DELETE /v1/self/calls/other", "", 403, ""},
		{"GET /v1/trunks", "", 403, ""}, {"GET /v1/status", "", 403, ""}, {"GET /v1/export", "", 403, ""}, {"GET /metrics", "", 403, ""},
		{"POST /v1/changes", "{}", 403, ""}, {"POST /v1/tokens", `{"name":"x"}`, 403, ""}, {"PUT /v1/tenants/acme", `{"allow":["+"]}`, 403, ""},
		{"PUT /v1/tenants/beta/phones/1", `{"password":"p"}`, 403, ""}, {"DELETE /v1/tenants/beta/phones/100", "", 404, ""},
		{"PUT /v1/numbers/+12025550200", `{"tenant":"acme","destination":"100"}`, 403, "not one of"},
		{"PUT /v1/tenants/acme/phones/1", `{"password":"p","caller_id":"+12025550200"}`, 403, "caller ID"},
		{"PUT /v1/tenants/acme/phones/1", `{"password":"p","forward":{"busy":"trunk:main/1900555"}}`, 403, "only the operator"},
		{"PUT /v1/tenants/acme/phones/1", `{"password":"p","caller_id":"+12025550100"}`, 200, `"added":1`},
		{"PUT /v1/numbers/+12025550100", `{"tenant":"acme","destination":"1"}`, 200, `"updated":1`},
		{"DELETE /v1/numbers/+12025550100", "", 403, ""}, {"GET /v1/records/packed?tenant=beta", "", 403, ""},
	})
	if own := must(client.Records(t.Context())); len(own) != 1 || own[0].ID != "r1" {
		t.Errorf("its packed records are %v", own)
	}
}

func TestABusyTokenIsRefusedAndOthersAreNot(t *testing.T) {
	h := newHarness(t)
	busy, _ := h.issue(api.Grant{Name: "busy"})
	other, _ := h.issue(api.Grant{Name: "other"})
	busy, other = busy.At(h.nodes[0].admin()), other.At(h.nodes[0].admin())
	status := func(client *api.Client) int {
		response, err := client.RoundTrip(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/token", nil)))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	h.eventually("the node has the tokens", func() bool { return status(busy) == http.StatusOK && status(other) == http.StatusOK })
	streams, endStreams := context.WithCancel(t.Context())
	defer endStreams()
	for range requestsAtOnce {
		go func() {
			_ = busy.History(streams, must(h.client.Status(t.Context())).Position, func(api.Event) error { return nil })
		}()
	}
	h.eventually("the busy token is refused", func() bool { time.Sleep(time.Second / 20); return status(busy) == http.StatusTooManyRequests })
	if got := status(other); got != http.StatusOK {
		t.Errorf("another token got %d", got)
	}
	time.AfterFunc(time.Second/2, endStreams)
	if _, err := busy.Status(t.Context()); err != nil {
		t.Errorf("the client did not wait for its turn: %v", err)
	}
}

func TestAnAllowanceLimitsTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share, granted := newAllowance(), 0
		for range 10_001 {
			if share.begin(0) {
				granted++
				share.end(0)
			}
			time.Sleep(time.Millisecond)
		}
		if want := requestBurst + 10*requestsPerSecond; granted < want-1 || granted > want {
			t.Errorf("%d requests ran in 10 s, not %d", granted, want)
		}
	})
}

func TestAProfileIsInTheFormatOfPprof(t *testing.T) {
	h := newHarness(t)
	unpacked := must(gzip.NewReader(strings.NewReader(must(h.text(h.client, "GET", "/v1/self/profiles/heap", "")))))
	if !bytes.Contains(must(io.ReadAll(unpacked)), []byte("inuse_space")) {
		t.Error("it is not a heap profile")
	}
	h.expect(h.client, "", []exchange{{"GET /v1/self/profiles/cmdline", "", 422, "cpu, heap, goroutine"}})
}

func TestAMemberIsNotReadyUntilItVotes(t *testing.T) {
	h := newHarness(t)
	h.nodes[0].learning.Store(true)
	h.expect(h.client.At(h.nodes[0].admin()), "", []exchange{{"GET /readyz", "", 503, "does not vote"}})
}

func TestHangUpReachesTheOwner(t *testing.T) {
	h := newHarness(t)
	h.addCall("c1", "acme", h.nodes[1])
	if err := h.client.At(h.nodes[0].admin()).HangUp(t.Context(), "c1"); err != nil || <-h.nodes[1].hungUp != "c1" {
		t.Error(err)
	}
}

func TestDrainWaitsUntilNothingIsHeld(t *testing.T) {
	h := newHarness(t)
	first, owned := h.nodes[0], h.addCall("c1", "acme", h.nodes[0])
	var seen []api.Draining
	err := h.client.Drain(t.Context(), "s1", func(left api.Draining) {
		if seen = append(seen, left); left.Addresses > 0 {
			h.write(holding(first.address, first, h.nodes[1]))
		} else {
			must(ledgertest.Submit(h.sessions[owned.Owner], &ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(owned), End: true}}}))
		}
	})
	if err != nil || !slices.Equal(seen, []api.Draining{{Addresses: 1, Calls: 1}, {Calls: 1}}) {
		t.Errorf("%v, %v", seen, err)
	}
	h.eventually("status says drained", func() bool { return must(h.client.Status(t.Context())).Nodes[0].State == "drained" })
	h.expect(h.client.At(first.admin()), "!", []exchange{
		{"GET /readyz", "", 503, "draining"}, {"POST /v1/nodes/s9/drain", "", 404, "s9"},
		{"POST /v1/nodes/s2/drain", "", 200, `"addresses":2`}, {"POST /v1/nodes/s3/drain", "", 409, "last server"},
	})
}

func TestTheServersOfASiteAreMarkedAsDrainingByOneWrite(t *testing.T) {
	h := newHarness(t)
	writes := cluster.StartAt(level.One)
	for i, place := range []cluster.Place{{Site: "east", Rack: "r1"}, {Site: "east", Rack: "r2"}, {Site: "west", Rack: "r1"}} {
		server := h.nodes[i].Server
		server.Place = place
		writes = append(writes, cluster.Update(server).Then...)
	}
	h.write(writes...)
	h.expect(h.client.At(h.nodes[0].admin()), "!", []exchange{
		{"POST /v1/drain", "", 400, "name a site"}, {"POST /v1/drain?site=north", "", 404, "no running server"}, {"POST /v1/drain?rack=r1", "", 400, "several sites"},
		{"POST /v1/drain?site=east", "", 200, `["s1","s2"]`}, {"POST /v1/drain?site=west&rack=r1", "", 409, "last server"},
	})
	h.eventually("both drain", func() bool {
		servers := h.view.Load().SortedServers()
		return servers[0].Draining && servers[1].Draining && servers[0].Rev == servers[1].Rev && !servers[2].Draining
	})
}

func TestDrainFailsForAServerThatCannotBeTold(t *testing.T) {
	h := newHarness(t)
	first := h.nodes[0]
	h.write(holding(first.address, first, h.nodes[1]), store.Op{Key: first.Key(), Delete: true})
	h.expect(h.client.At(h.nodes[1].admin()), "!", []exchange{{"POST /v1/nodes/s1/drain", "", 409, "cannot be reached"}})
}

func TestTheClientPassesOverDeadAndFrozenNodes(t *testing.T) {
	h := newHarness(t)
	h.addCall("c1", "acme", h.nodes[1])
	h.nodes[0].stop()
	frozen := must(net.Listen("tcp", "127.0.0.1:0")) // The kernel accepts, and nobody answers.
	defer frozen.Close()
	client := must(api.NewClient([]string{frozen.Addr().String(), h.nodes[0].admin(), h.nodes[2].admin()}, h.token))
	h.eventually("status shows s1 down", func() bool {
		nodes := must(client.Status(t.Context())).Nodes
		return !nodes[0].Alive && nodes[1].Alive && nodes[1].StoreLeader && nodes[1].Calls == 1 && nodes[1].Addresses[0] == h.nodes[1].address
	})
}

func TestHistoryGoesOnWhenItsNodeDies(t *testing.T) {
	h := newHarness(t)
	h.addCall("c0", "acme", h.nodes[1])
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var calls []ident.CallID
	enough := errors.New("enough")
	err := h.client.History(ctx, api.Position{}, func(event api.Event) error {
		if event.Head == nil {
			return nil
		}
		if calls = append(calls, event.Call); len(calls) == 4 {
			return enough
		}
		if len(calls) > 1 {
			h.nodes[len(calls)-2].stop()
		}
		h.addCall(ident.CallID(fmt.Sprint("c", len(calls))), "acme", h.nodes[1])
		return nil
	})
	if !errors.Is(err, enough) || !slices.Equal(calls, []ident.CallID{"c0", "c1", "c2", "c3"}) {
		t.Errorf("%v, %v", calls, err)
	}
}

func TestRecordsOfAMonthInAZone(t *testing.T) {
	h := newHarness(t)
	midnight := time.Date(2027, time.February, 1, 5, 0, 0, 0, time.UTC)
	h.records = []records.Record{{ID: "last", FromName: "=cmd|x", EndedAt: midnight.Add(-time.Millisecond)}, {ID: "february", EndedAt: midnight}}
	h.expect(h.client, "february", []exchange{
		{"GET /v1/records?month=2027-01&tz=America/New_York", "", 200, `"answered_at":null,"ended_at":"2027-01-31T23:59:59.999-05:00"`},
		{"GET /v1/records.csv?month=2027-01&tz=America/New_York", "", 200, ",[],'=cmd|x,,,,0,0,,,,,,\n"},
		{"GET /v1/records?month=2027-01", "", 200, `{"items":[]}`},
		{"GET /v1/records?tz=Mars", "", 400, "time zone"},
		{"GET /v1/records/complete", "", 200, "2027-01-15T08:00:00Z"},
	})
}

func TestACallThatHasEndedIsNotCountedButHoldsUpADrain(t *testing.T) {
	h := newHarness(t)
	h.addCall("live", "acme", h.nodes[0])
	ended := h.addCall("ended", "acme", h.nodes[0])
	ended.Summary.Ended = true
	must(ledgertest.Submit(h.sessions[ended.Owner], &ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(ended)}}}))
	if calls := must(h.client.Status(t.Context())).Nodes[0].Calls; calls != 1 {
		t.Errorf("status counts %d live calls", calls)
	}
	h.expect(h.client, "!", []exchange{{"POST /v1/nodes/s1/drain", "", 200, `"calls":2`}})
}

func TestASearchFindsEveryPartyOfARecord(t *testing.T) {
	h := newHarness(t)
	h.records = []records.Record{{
		ID: "r1", Tenant: "acme", EndedAt: time.Now(), Reached: []records.Reached{{Tenant: "beta", From: "+12025550100", To: "+12025550200"}},
		Transfers: []records.Transfer{{Tenant: "beta", By: "777", To: "888"}},
	}}
	client, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	for _, party := range []string{"beta", "2025550100", "2025550200", "777", "888"} {
		h.expect(h.client, "!", []exchange{{"GET /v1/records?q=" + party, "", 200, "r1"}})
	}
	h.expect(client, "r1", []exchange{{"GET /v1/records?q=beta", "", 200, "[]"}, {"GET /v1/records?q=777", "", 200, "[]"}})
}
