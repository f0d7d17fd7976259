package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	tab "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"stayline/internal/operation/admin/console"
)

// stage is the page in a browser whose timers run only when the test says, before an API that answers what the test says.
type stage struct {
	page
	url      string
	handlers *sync.Map
}

const virtualTimers = `{
	let now = 0, last = 0;
	window.timers = new Map();
	window.setTimeout = (run, delay = 0) => (timers.set(++last, {run, delay, due: now + delay}), last);
	window.clearTimeout = (id) => timers.delete(id);
	window.pass = (ms) => {
		now += ms;
		for (const [id, timer] of [...timers]) if (timer.due <= now && timers.delete(id)) timer.run();
	};
}`

const healthyStatus = `{"majority": true, "trunks": [],
	"nodes": [{"name": "s1", "server": true, "alive": true, "incarnation": 1, "state": "serving", "calls": 0, "registrations": 0, "addresses": []}]}`

// newStage uses a new tab of a browser, which is in Chicago.
func newStage(browser context.Context, t *testing.T) stage {
	must(0, chromedp.Run(browser))
	ctx, closeTab := chromedp.NewContext(browser)
	s := stage{page: page{&harness{T: t}, ctx}, handlers: new(sync.Map)}
	mux := http.NewServeMux()
	console.Mount(mux)
	mux.HandleFunc("/v1/{path...}", func(w http.ResponseWriter, r *http.Request) {
		if handler, set := s.handlers.Load(r.PathValue("path")); set {
			handler.(http.HandlerFunc)(w, r)
		} else {
			_, _ = io.WriteString(w, `{"items": []}`)
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(func() { closeTab(); server.CloseClientConnections(); server.Close() })
	s.url = server.URL
	s.answer("token", `{"name": "operator"}`)
	s.answer("status", healthyStatus)
	s.do(emulation.SetTimezoneOverride("America/Chicago"), emulation.SetLocaleOverride().WithLocale("en-GB"), chromedp.EmulateViewport(1280, 800),
		chromedp.ActionFunc(func(ctx context.Context) error {
			_, err := tab.AddScriptToEvaluateOnNewDocument(virtualTimers).Do(ctx)
			return err
		}))
	return s
}

func (s stage) handle(path string, handler http.HandlerFunc) { s.handlers.Store(path, handler) }

func (s stage) answer(path, body string) {
	s.handle(path, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) })
}

func (s stage) fail(path string) {
	s.handle(path, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
}

func (s stage) visit(view string) {
	s.do(chromedp.Navigate(s.url + "/#token/" + view))
	s.rests()
}

func (s stage) pass(d time.Duration) {
	s.do(chromedp.Evaluate(fmt.Sprintf("pass(%d)", d.Milliseconds()), nil))
}

// rests waits until the page waits for its next refresh.
func (s stage) rests() {
	s.Helper()
	s.until(`[...timers.values()].some((timer) => timer.delay === 1000)`)
}

// refresh lets the page refresh once.
func (s stage) refresh() {
	s.Helper()
	s.rests()
	s.pass(time.Second)
	s.rests()
}

// until waits for an expression to be true, also across a reload.
func (p page) until(expression string) {
	p.Helper()
	p.eventually(expression, func() bool {
		var holds bool
		return chromedp.Run(p.ctx, chromedp.Evaluate("Boolean("+expression+")", &holds)) == nil && holds
	})
}

// check fails unless an expression is true now. In it, $ finds an element.
func (p page) check(what, expression string) {
	p.Helper()
	var holds bool
	if p.do(chromedp.Evaluate("(($) => Boolean("+expression+"))((selector) => document.querySelector(selector))", &holds)); !holds {
		p.Fatalf("it is not so that %s", what)
	}
}

// enter sets a field as a user would.
func (p page) enter(selector, value string) {
	p.Helper()
	p.do(chromedp.Evaluate(fmt.Sprintf(`Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event("input", {bubbles: true}))`, selector, value), nil))
}

func listOf(next string, items ...string) string {
	return fmt.Sprintf(`{"items": [%s], "next": %q}`, strings.Join(items, ","), next)
}
