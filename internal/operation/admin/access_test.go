package admin

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"stayline/internal/base/codec"
	"stayline/internal/base/keys"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

// reached tries every operation, and returns those that let the token in, and the log. The query stops each before it does anything.
func reached(grant api.Grant) (operations []string, logged string) {
	var log strings.Builder
	issued := must(newTokens(keys.NewSecret(), memory.New()))
	token := api.NewToken(issued.authority, make([]byte, api.KeySize))
	handler, description := newService(Config{}, issued, nil).routes(newRouter(issued, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelError}))))
	issued.apply(1, []store.Entry{{Key: tokenPrefix + grant.Name, Value: codec.Encode(storedToken{Grant: must(grant.Checked()), Hash: hashToken(token)})}})
	for path := range description.Paths {
		for _, method := range []string{"GET", "PUT", "PATCH", "POST", "DELETE"} {
			request, answer := httptest.NewRequest(method, strings.NewReplacer("{", "", "}", "").Replace(path)+"?%", nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+string(token))
			if handler.ServeHTTP(answer, request); answer.Code == http.StatusBadRequest {
				operations = append(operations, method+" "+path)
			}
		}
	}
	return slices.Sorted(slices.Values(operations)), log.String()
}

var privateSound = []string{"GET /v1/messages/{id}/audio", "GET /v1/recordings/{id}/audio"}

func TestANarrowScopeReachesNothingElse(t *testing.T) {
	for scope, paths := range map[api.Scope]string{
		api.ScopeMetrics:   "/metrics",
		api.ScopeWallboard: "/v1/service /v1/page/nodes /v1/queue-reports /v1/tenants/{tenant}/queues/{name}/report /v1/agents /v1/tenants/{tenant}/agents/{name}",
		api.ScopeListen:    "/v1/messages /v1/messages/{id} /v1/messages/{id}/audio /v1/recordings /v1/recordings/{id} /v1/recordings/{id}/audio",
	} {
		var want []string
		for _, path := range slices.Sorted(strings.FieldsSeq(paths + " /healthz /readyz /v1/token")) {
			want = append(want, "GET "+path)
		}
		if got, _ := reached(api.Grant{Name: "narrow", Scopes: []api.Scope{scope}}); !slices.Equal(got, want) {
			t.Errorf("%s reaches %q, and not %q", scope, got, want)
		}
	}
}

func TestHearingIsARightOfItsOwnAndIsLogged(t *testing.T) {
	for _, tc := range []struct {
		grant api.Grant
		hears bool
	}{
		{api.Grant{Name: "operator"}, true},
		{api.Grant{Name: "manager", Tenant: "acme"}, true},
		{api.Grant{Name: "reviewer", Tenant: "acme", Scopes: []api.Scope{api.ScopeRead, api.ScopeListen}}, true},
		{api.Grant{Name: "prometheus", ReadOnly: true}, false},
		{api.Grant{Name: "wall", Tenant: "acme", ReadOnly: true}, false},
		{api.Grant{Name: "portal", Scopes: []api.Scope{api.ScopeWrite}}, false},
	} {
		got, log := reached(tc.grant)
		for _, operation := range privateSound {
			line := fmt.Sprintf(`msg="sound requested" token=%s from=192.0.2.1:1234 path=%s allowed=%t`, tc.grant.Name, strings.NewReplacer("GET ", "", "{", "", "}", "").Replace(operation), tc.hears)
			if slices.Contains(got, operation) != tc.hears || strings.Count(log, line) != 1 {
				t.Errorf("%s, which reaches %s: %t, logged %s", tc.grant.Name, operation, slices.Contains(got, operation), log)
			}
		}
	}
}

func TestNoScopeLeadsToAWiderTokenOrToSecrets(t *testing.T) {
	got, _ := reached(api.Grant{Name: "all", Scopes: api.Scopes})
	for operation, want := range map[string]bool{"POST /v1/tokens": false, "GET /v1/notes": false, "GET /v1/export/complete": false, "POST /v1/changes": true, "GET /v1/status": true} {
		if slices.Contains(got, operation) != want {
			t.Errorf("%s is reached: %t", operation, !want)
		}
	}
}

func TestIssuingATokenWithScopes(t *testing.T) {
	h := newHarness(t)
	const issue, wall = "POST /v1/tokens", `{"name":"wall","tenant":"acme","scopes":["wallboard","wallboard"]}`
	h.atLevelTwo()
	h.expect(h.client, "stayline_", []exchange{{issue, wall, 409, "needs the cluster at level 4"}})
	h.upgraded().expect(h.client, "hash", []exchange{
		{issue, `{"name":"x","scopes":["metric"]}`, 422, `no scope "metric"`},
		{issue, `{"name":"x","scopes":[]}`, 422, "names no scope"},
		{issue, `{"name":"x","scopes":["metrics"],"tenant":"acme"}`, 422, "cover every tenant"},
		{issue, `{"name":"x","scopes":["write"],"read_only":true}`, 422, "read-only"},
		{issue, `{"name":"x","scopes":["read","listen"],"read_only":true}`, 422, "read-only"},
		{issue, `{"name":"x","tenant":""}`, 422, "token for everything"},
		{issue, `{"name":"x","tenant":null}`, 422, "token for everything"},
		{issue, `{"name":"x","scopes":null}`, 422, "token for everything"},
		{issue, wall, 200, `"read_only":true`},
		{"GET /v1/tokens", "", 200, `"scopes":["wallboard"]`},
	})
	copied := api.Request{Method: "POST", Path: "/v1/tokens", Key: "same", Body: api.Grant{Name: "copy", Scopes: []api.Scope{api.ScopeListen}}}
	must(api.Fetch[api.Issued](t.Context(), h.client, copied))
	copied.Body = api.Grant{Name: "copy", Scopes: []api.Scope{api.ScopeMetrics}}
	if issued, err := api.Fetch[api.Issued](t.Context(), h.client, copied); statusOf(err) != http.StatusConflict {
		t.Errorf("a request for other scopes got %v, %v", issued.Scopes, err)
	}
}

func TestThePageOffersWhatATokensScopesReach(t *testing.T) {
	t.Parallel()
	m := manager{page{newHarness(t).upgraded(), browser(t)}}
	m.addQueues()
	open := func(scope api.Scope) {
		_, token := m.issue(api.Grant{Name: string(scope), Scopes: []api.Scope{scope}})
		m.do(chromedp.Navigate("about:blank"), chromedp.Navigate("https://"+m.nodes[2].admin()+"/#"+string(token)+"/cluster"))
	}
	open(api.ScopeWallboard)
	m.shows("#board-totals", "Waiting")
	m.check("the wallboard is the only tab", `$("#tabs").children.length === 1`)
	open(api.ScopeMetrics)
	m.shows("#sign-in-error", "scope read, write or wallboard")

	s := newStage(m.ctx, t)
	s.answer("recordings", listOf("", `{"id": "one", "from": "100", "to": "101", "at": "2027-01-08T12:00:00Z", "length_ms": 61000}`))
	for grant, hears := range map[string]bool{`{"read_only": true}`: false, `{"scopes": ["write"]}`: false, `{"read_only": true, "scopes": ["listen", "read"]}`: true} {
		s.answer("token", grant)
		s.do(chromedp.Navigate("about:blank"))
		s.visit("office/acme/recordings")
		s.shows("main tbody", "1:01")
		s.check(fmt.Sprint(grant, " is offered the sound: ", hears), fmt.Sprint(`$("main tbody").innerText.includes("Download") === `, hears))
	}
}
