package admin

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/operation/admin/console"
)

func TestThePageInDailyUse(t *testing.T) {
	t.Parallel()
	chromium := browser(t)
	for name, test := range map[string]func(stage){
		"the warning of a dead node is in view":  warningIsInView,
		"the header is steady with no majority":  headerIsSteady,
		"pages of calls lead back":               pagesLeadBack,
		"a date alone lists that day":            dateListsItsDay,
		"traces are in local time":               tracesAreLocal,
		"rows stay under the pointer":            rowsStay,
		"an error goes after its cause":          errorsGo,
		"the search fits a phone":                searchFitsAPhone,
		"a tab that was hidden is not yet fresh": hiddenTabIsStale,
	} {
		t.Run(name, func(t *testing.T) { test(newStage(chromium, t)) })
	}
}

// liveCalls are those from the extension first to just before end.
func liveCalls(first, end int) (calls []string) {
	for i := first; i < end; i++ {
		calls = append(calls, fmt.Sprintf(`{"id": "c%d", "tenant": "acme", "from": "%[1]d", "to": "600", "owner": "s1", "epoch": 1, "answered": true, "started_at": %q}`,
			i, time.Now().Format(time.RFC3339)))
	}
	return calls
}

func warningIsInView(s stage) {
	s.answer("calls", listOf("", liveCalls(100, 150)...))
	s.do(chromedp.EmulateViewport(800, 300))
	s.visit("calls")
	s.shows("#calls", "c149")
	s.do(chromedp.Evaluate(`scrollTo(0, 600)`, nil))
	s.fail("status")
	s.refresh()
	s.shows("#notices", "out of date")
	for _, part := range []string{"#notices", "#health"} {
		s.check(part+" is in view", `$("`+part+`").getBoundingClientRect().top >= 0 && $("`+part+`").getBoundingClientRect().bottom <= innerHeight + 1`)
	}
	s.check("the tables are grey", `getComputedStyle($("main")).filter === "grayscale(1)"`)
}

func headerIsSteady(s stage) {
	const noMajority = `{"nodes": [], "trunks": [], "majority": false}`
	s.answer("status", noMajority)
	s.visit("cluster")
	s.shows("#health", "No majority")
	s.handle("status", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	s.pass(time.Second)
	s.pass(4 * time.Second) // Such a node is slow to answer.
	s.check("the header still says so", `$("#health").innerText === "No majority"`)
	s.check("no servers are counted", `!$("#totals").innerText.includes("0 of 0")`)
}

func pagesLeadBack(s stage) {
	paged := func(second ...string) {
		s.handle("calls", func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, map[string]string{"": listOf("second", liveCalls(100, 150)...), "second": listOf("", second...)}[r.FormValue("cursor")])
		})
	}
	paged(liveCalls(150, 151)...)
	s.visit("calls")
	s.click("#more")
	s.shows("#calls", "c150")
	paged()
	s.pass(3 * time.Second)
	s.shows("#calls", "c100")

	paged(liveCalls(150, 151)...)
	s.click("#more")
	s.shows("#calls", "c150")
	s.click("#back")
	s.shows("#calls", "c100")
}

func dateListsItsDay(s stage) {
	s.handle("records", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, listOf("", fmt.Sprintf(`{"id": "c1", "ended_at": "2027-03-14T18:00:00Z", "from": "since %s", "to": "until %s", "cause": "near %s"}`,
			r.FormValue("since"), r.FormValue("until"), r.FormValue("near"))))
	})
	s.visit("calls")
	s.enter("#which", "ended")
	s.enter("#search [type^=date]", "2027-03-14") // It has 23 hours.
	s.shows("#calls", "since 2027-03-14T06:00", "until 2027-03-15T05:00")
	s.enter("#search [type=time]", "13:30")
	s.shows("#calls", "near 2027-03-14T18:30")
}

func tracesAreLocal(s stage) {
	s.answer("calls", listOf("", liveCalls(100, 101)...))
	s.answer("calls/c100/trace", `{"messages": [{"at": "2027-01-08T18:04:05.678Z", "node": "s1", "epoch": 1, "remote": "a", "text": "INVITE"}]}`)
	s.visit("calls")
	s.click("#calls .link")
	s.shows("#trace", "INVITE")
	s.check("the time is Chicago's", `$("#trace").innerText.includes("12:04:05.678")`)
}

func rowsStay(s stage) {
	s.answer("calls", listOf("", liveCalls(100, 108)...))
	s.visit("calls")
	s.shows("#calls", "c107")
	var at struct{ X, Y float64 }
	s.do(chromedp.Evaluate(`(({x, y}) => ({x: x + 9, y: y + 9}))(document.querySelector("[data-key=c104] td:last-child button").getBoundingClientRect())`, &at))
	s.do(chromedp.MouseEvent(input.MouseMoved, at.X, at.Y))
	s.answer("calls", listOf("", append(liveCalls(90, 91), liveCalls(103, 108)...)...))
	s.refresh()
	s.shows("#calls", "c90")
	s.do(chromedp.MouseClickXY(at.X, at.Y))
	s.shows("#confirm", "This ends")
	s.check("the call is the one pointed at", `$("#confirm").innerText.includes("from 104")`)
	s.check("a call that has gone is not shown as up", `!$("[data-key=c100] .good")`)
	s.click("#confirm [value=no]")
	s.do(chromedp.MouseEvent(input.MouseMoved, 1, 1))
	s.refresh()
	s.until(`!document.querySelector("[data-key=c100]")`)
}

func errorsGo(s stage) {
	s.answer("calls", listOf("", liveCalls(100, 101)...))
	s.fail("calls/c100/trace")
	s.visit("calls")
	s.click("#calls .link")
	s.shows("#notices", "That failed")
	s.refresh()
	s.check("there is time to read it", `$("#notices").innerText`)
	s.pass(10 * time.Second)
	s.refresh()
	s.check("it has gone", `!$("#notices").innerText`)

	s.fail("calls")
	s.enter("#query", "1")
	s.shows("#notices", "does not answer")
	s.answer("calls", listOf("", liveCalls(101, 102)...))
	s.refresh()
	s.shows("#calls", "c101")
	s.until(`!document.querySelector("#notices").innerText`)
}

func searchFitsAPhone(s stage) {
	s.do(chromedp.EmulateViewport(360, 700))
	s.visit("calls")
	s.enter("#which", "ended")
	s.until(`!document.querySelector("#search [type^=date]").hidden`)
	s.check("the box is wide", `$("#query").offsetWidth > 200`)
	s.check("the page does not scroll sideways", `document.documentElement.scrollWidth <= innerWidth`)
}

func hiddenTabIsStale(s stage) {
	s.visit("cluster")
	s.shows("#health", "All nodes up")
	hide := func(hidden bool) {
		s.do(chromedp.Evaluate(fmt.Sprintf(`Object.defineProperty(document, "hidden", {value: %t, configurable: true}).dispatchEvent(new Event("visibilitychange"))`, hidden), nil))
	}
	hide(true)
	s.refresh()
	s.check("the page is grey", `$("main.stale") && !$("#health .good")`)
	hide(false)
	s.until(`!document.querySelector("main.stale")`)
}

func TestSigningInAgainAtTheLocalAddress(t *testing.T) {
	t.Parallel()
	p := page{newHarness(t), browser(t)}
	_, token := p.issue(api.Grant{Name: "manager", Tenant: "acme"})
	address, stop, err := console.Open(p.client, 0)
	nettest.Must(t, err)
	defer stop()
	signIn := func(token string) {
		p.until(`!document.querySelector("#sign-in").hidden`)
		p.enter("#token", token)
		p.do(chromedp.Evaluate(`document.querySelector("#sign-in").requestSubmit()`, nil))
	}
	p.do(chromedp.Navigate(address))
	p.click("#sign-out")
	signIn("wrong")
	p.shows("#sign-in-error", "wrong or revoked")
	signIn(string(token))
	p.shows("#who", "manager · acme")
	must(p.text(p.client, "DELETE", "/v1/tokens/manager", ""))
	p.until(`document.querySelector("#sign-in-error").innerText.match(/signed out.*revoked/)`)
}

func TestThePageOutlivesItsOwnNode(t *testing.T) {
	t.Parallel()
	p := page{newHarness(t), browser(t)}
	_, token := p.issue(api.Grant{Name: "manager", Tenant: "acme"})
	p.do(chromedp.Navigate("https://" + p.nodes[2].admin() + "/#" + string(token) + "/calls"))
	p.until(`performance.getEntriesByType("resource").some((asked) => asked.name.includes("page/nodes"))`)
	for _, path := range []string{"/healthz", "/page/guessed/healthz"} {
		p.do(chromedp.Evaluate(`window.reached = undefined; void fetch("https://`+p.nodes[1].admin()+path+`").then(() => reached = true, () => reached = false)`, nil))
		p.until(`reached === false`)
	}

	p.nodes[2].stop()
	silent := must(net.Listen("tcp", p.nodes[2].admin()))
	defer silent.Close()
	p.addCall("later", "acme", p.nodes[1])
	p.shows("#calls", "later")
	p.until(`!document.querySelector("main.stale")`)
	p.do(chromedp.Evaluate(`document.querySelector("#calls td:last-child button").click(); document.querySelector("#confirm .primary").click()`, nil))
	p.eventually("the call is hung up", func() bool { return len(p.nodes[1].hungUp) > 0 })
	p.check("the phone is another node's", `$("header a[target]").host !== location.host`)
	p.check("signing out empties a page that cannot be loaded again", `($("#sign-out").click(), !/later|manager/.test(document.body.innerText))`)
	p.until(`!document.querySelector("#sign-in").hidden`)
}
