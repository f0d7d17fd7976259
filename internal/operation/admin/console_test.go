package admin

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/admin/console"
	"stayline/internal/operation/capture"
	"stayline/internal/records"
	"stayline/internal/store"
)

func browser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil {
		nettest.Lacks(t, "chromium is not installed")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.WSURLReadTimeout(time.Minute), chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"),
	)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx, chromedp.WithErrorf(t.Logf))
	t.Cleanup(cancel)
	return ctx
}

type page struct {
	*harness
	ctx context.Context
}

func (p page) do(actions ...chromedp.Action) {
	p.Helper()
	if err := chromedp.Run(p.ctx, actions...); err != nil {
		p.Fatal(err)
	}
}

func (p page) shows(selector string, wanted ...string) {
	p.Helper()
	for _, want := range wanted {
		p.eventually(selector+" shows "+want, func() bool {
			var text string
			p.do(chromedp.Evaluate(`document.querySelector("`+selector+`")?.innerText ?? ""`, &text))
			return strings.Contains(text, want)
		})
	}
}

func (p page) click(selector string) { p.do(chromedp.Click(selector, chromedp.ByQuery)) }

// open clicks a view's tab.
func (p page) open(view string) { p.click("#tabs a[href='#/" + view + "']") }

func TestTheWebPage(t *testing.T) {
	const markup = `<img src=x onerror=alert(1)>`
	p := page{newHarness(t), browser(t)}
	p.records = []records.Record{{ID: "ended", Tenant: "acme", FromName: markup, EndedAt: time.Now()}}
	p.addCall("first", "acme", p.nodes[1])
	p.addCall("second", "beta", p.nodes[1])
	p.nodes[1].capture.Record(capture.Message{Call: "second", Epoch: 1, At: time.Now(), Data: []byte("INVITE " + markup)})
	at := func(ms time.Duration) time.Time { return time.Unix(1.8e9, 0).Add(ms * time.Millisecond) }
	for _, account := range []cluster.Takeover{
		{Survivor: 1, SurvivorName: "s1", ReportedAt: at(0), FencedAt: at(5), QuietAt: at(8), ClaimedAt: at(20), Calls: 300},
		{Survivor: 2, SurvivorName: "s2", ReportedAt: at(9000), FencedAt: at(9005), QuietAt: at(9008), AddressesAt: at(9012), ClaimedAt: at(9031), Calls: 400, Addresses: 2},
	} {
		account.Lost, account.LostName, account.Lease = 9, "s9", 160*time.Millisecond
		p.write(store.Op{Key: account.Key(), Value: codec.Encode(account)})
	}

	// Straight from a node, with a read-only token.
	_, token := p.issue(api.Grant{Name: "viewer", ReadOnly: true})
	p.do(chromedp.Navigate("https://"+p.nodes[2].admin()), chromedp.SendKeys("#token", "wrong\r", chromedp.ByQuery))
	p.shows("#sign-in-error", "wrong or revoked")
	p.do(chromedp.SetValue("#token", string(token), chromedp.ByQuery))
	p.click("#sign-in button")
	p.shows("#nodes", "leader", "30 ms", p.nodes[0].address.String())
	p.shows("#takeovers", "s9 lost", "700 calls and 2 addresses to s1, s2", "191 ms")
	p.shows("#trunks", "main")
	var buttons int
	if p.do(chromedp.Evaluate(`document.querySelectorAll("#nodes button").length`, &buttons)); buttons != 0 {
		t.Errorf("a read-only token is offered %d buttons", buttons)
	}

	// Through the local address, which outlives a node.
	address, stop, err := console.Open(p.client, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	p.do(chromedp.Navigate(address))
	p.open("calls")
	p.do(chromedp.SendKeys("#query", "beta", chromedp.ByQuery))
	p.shows("#calls tr:nth-child(2)", "second")
	p.click("#calls .link")
	p.shows("#trace", "Epoch 1, owned by s2", "INVITE "+markup)
	p.click("#trace button")
	p.click("#calls td:last-child button")
	p.click("#confirm .primary")
	if id := <-p.nodes[1].hungUp; id != "second" {
		t.Errorf("hung up %s", id)
	}
	p.do(chromedp.SetValue("#query", "acme", chromedp.ByQuery), chromedp.SetValue("#which", "ended", chromedp.ByQuery))
	p.shows("#calls", markup)
	p.nodes[0].stop()
	p.shows("#health", "Down: s1")
	p.open("cluster")
	p.click("#nodes tr:nth-child(3) button")
	p.shows("#confirm", "Drain s2?")
	p.click("#confirm .primary")
	p.shows("#nodes tr:nth-child(3)", "draining")

	base, _, _ := strings.Cut(address, "#")
	response, err := http.Get(base + "v1/status")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the local address answers %s without its key", response.Status)
	}
}

func TestThePageNeverLooksLiveWhenItIsNot(t *testing.T) {
	p := page{newHarness(t), browser(t)}
	p.do(chromedp.Navigate("https://"+p.nodes[2].admin()), chromedp.SendKeys("#token", "stayline_\u201d\r", chromedp.ByQuery))
	p.shows("#sign-in-error", "stray")

	// A tenant's search goes on refreshing, and ends with its token.
	_, token := p.issue(api.Grant{Name: "acme", Tenant: "acme"})
	p.addCall("first", "acme", p.nodes[1])
	p.do(chromedp.SetValue("#token", string(token), chromedp.ByQuery))
	p.click("#sign-in button")
	p.shows("#calls", "first")
	p.do(chromedp.SendKeys("#query", "nobody", chromedp.ByQuery))
	p.shows("#calls", "No call matches")
	p.addCall("nobody's", "acme", p.nodes[1])
	p.shows("#calls", "nobody's")

	// It says so while its node is silent, and no longer.
	p.do(chromedp.Evaluate(`window.heard = fetch; window.held = []; fetch = (...args) => new Promise((go) => held.push(() => go(heard(...args)))); 0`, nil))
	p.shows("#health", "No answer")
	p.do(chromedp.Evaluate(`fetch = heard; held.forEach((go) => go()); 0`, nil))
	p.eventually("the page is live again", func() bool {
		var text string
		p.do(chromedp.Evaluate(`document.querySelector("#health").innerText + document.querySelector("#notices").innerText`, &text))
		return text == ""
	})
	must(p.text(p.client, "DELETE", "/v1/tokens/acme", ""))
	p.eventually("the page asks for a token", func() bool {
		var asks bool
		return chromedp.Run(p.ctx, chromedp.Evaluate(`!document.querySelector("#sign-in").hidden`, &asks)) == nil && asks
	})
}

// pageWithStatus opens the page on a cluster that gives this status.
func pageWithStatus(t *testing.T, status string) page {
	p := page{newHarness(t), browser(t)}
	address, stop, err := console.Open(p.through(func(response *http.Response) error {
		if response.Request.URL.Path == "/v1/status" {
			response.Body = io.NopCloser(strings.NewReader(status))
			response.Header.Del("Content-Length")
		}
		return nil
	}), 0)
	nettest.Must(t, err)
	t.Cleanup(stop)
	p.do(chromedp.Navigate(address))
	return p
}

func TestThePageSaysWhetherEachSitesLossWouldBeSurvived(t *testing.T) {
	p := pageWithStatus(t, `{"majority": true, "trunks": [],
		"nodes": [{"name": "s1", "server": true, "state": "serving", "site": "east", "rack": "r1", "calls": 12, "registrations": 0, "addresses": []}],
		"sites": [{"name": "east", "problem": "no server elsewhere takes calls"}, {"name": "west", "expendable": true}, {"name": "north", "down": true, "expendable": true}]}`)
	p.shows("#sites tr:nth-child(2)", "east", "12", "not survived", "no server elsewhere")
	p.shows("#sites tr:nth-child(3) .good", "survived")
	p.shows("#sites tr:nth-child(4) .bad", "already lost")
	p.shows("#nodes", "east r1")
}

func TestWithoutAMajorityThePageClaimsNothing(t *testing.T) {
	p := pageWithStatus(t, `{"nodes": [], "trunks": [], "majority": false}`) // As from a node that has started in the outage.
	p.shows("#health", "No majority")
	p.shows("#trunks", "Not known")
	p.shows("#takeovers", "Not known")
	p.open("calls")
	p.shows("#calls", "Not known")
}
