package admin

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"stayline/internal/call/queue"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/queues"
	"stayline/internal/records"
)

func (h *harness) answerCallers(extension string, n int64) {
	var txn notes.Txn
	for _, of := range []records.Outcome{queue.Joined, records.Answered} {
		txn.Add = append(txn.Add, notes.Addend{Key: queue.CountKey(notes.Tenant{Name: "acme"}, extension, of), N: n})
	}
	must(ledger.Notebook{Log: h.ledger}.Commit(h.Context(), txn))
}

func TestQueueReportsOfToday(t *testing.T) {
	h := newHarness(t)
	h.addQueues()
	h.answerCallers("601", 70)
	meter := queues.Meter{Log: h.ledger}
	for _, now := range []time.Time{time.Now().AddDate(0, 0, -1), time.Now()} {
		must(0, meter.Read(t.Context(), must(h.nodes[0].provisioning.Latest(t.Context())), now))
	}
	h.answerCallers("601", 5)
	h.expect(h.client, "lunch", []exchange{
		{"GET /v1/queue-reports?today=" + zoneAtNoon(), "", 200, `"joined":5,"answered":5,`},
		{"GET /v1/queue-reports", "", 200, `"joined":75,"answered":75,`},
		{"GET /v1/queue-reports?today=yes", "", 400, "unknown time zone"},
	})
}

func TestANewQueueInheritsNoCounts(t *testing.T) {
	h := newHarness(t)
	h.addQueues()
	const path = " /v1/tenants/acme/queues/609"
	add := exchange{"PUT" + path, `{"name":"Last","agents":["100"]}`, 200, ""}
	h.expect(h.client, "lunch", []exchange{add})
	h.answerCallers("609", 70)
	meter := queues.Meter{Log: h.ledger}
	for _, now := range []time.Time{time.Now().AddDate(0, 0, -1), time.Now()} {
		must(0, meter.Read(t.Context(), must(h.nodes[0].provisioning.Latest(t.Context())), now))
	}
	h.answerCallers("609", 5)
	h.expect(h.client, "lunch", []exchange{{"DELETE" + path, "", 200, ""}, add})
	h.answerCallers("609", 2)
	h.expect(h.client, "lunch", []exchange{
		{"PATCH" + path, `{"name":"New"}`, 200, ""},
		{"GET /v1/queue-reports?today=" + zoneAtNoon(), "", 200, `"New","joined":2,"answered":2,`},
		{"GET /v1/queue-reports", "", 200, `"New","joined":2,"answered":2,`},
	})
}

// zoneAtNoon is one in which no midnight falls within a test.
func zoneAtNoon() string {
	return url.QueryEscape(fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12))
}

func TestTheWallboard(t *testing.T) {
	t.Parallel()
	chromium := browser(t)
	t.Run("of a tenant follows its queues and agents", func(t *testing.T) {
		p := page{newHarness(t), chromium}
		p.addQueues()
		client, token := p.issue(api.Grant{Name: "acme", Tenant: "acme"})
		p.do(chromedp.Navigate("https://" + p.nodes[2].admin() + "/#" + string(token) + "/wallboard"))
		p.shows("#board-totals", "Waiting\n2\n")
		p.shows("#board .queue.bad", "600", "Waiting\n2\n")
		must(0, client.SetAgent(t.Context(), "acme", "150", queue.Paused))
		p.shows("#board-agents .paused", "150")
		p.shows("#board-states", "1 paused")
		p.check("no other tenant's queue is shown", `$("#board-queues").children.length === 2`)
	})
	t.Run("shows no old figure as live", func(t *testing.T) { wallboardIsHonest(newStage(chromium, t)) })
}

func wallboardIsHonest(s stage) {
	reports := func(w http.ResponseWriter, r *http.Request) {
		const report = `{"tenant": "acme", "extension": "%d", "name": "<b>%s", "waiting": 3, "longest_wait_ms": 75000,
			"answered": 1000, "abandoned": 20, "called_back": 3, "overflowed": 4, "agents_in": 9, "agents_free": 0}`
		_, _ = fmt.Fprint(w, listOf("", fmt.Sprintf(report, 600, r.FormValue("today")), fmt.Sprintf(report, 601, "Sales")))
	}
	s.handle("queue-reports", reports)
	s.visit("wallboard")
	s.shows("#board-totals", "Waiting\n6", "1:15", "Answered today\n2,000", "Abandoned today\n40", "Called back today\n6", "Overflowed today\n8")
	s.shows("#board .queue.warn", "<b>America/Chicago", "0 of 9")
	s.click("#board .queue:last-child a")
	s.shows("#board .queue:only-child", "Sales")

	s.fail("queue-reports")
	s.refresh()
	s.check("a failure is shown", `$("main.stale") && $("#notices").innerText.includes("out of date")`)

	s.answer("status", `{"nodes": [], "trunks": [], "majority": false}`)
	s.refresh()
	s.check("there is no figure without a majority", `$("#board").hidden && $("main").innerText.includes("Not known")`)

	s.answer("status", healthyStatus)
	s.handle("queue-reports", reports)
	s.refresh()
	s.check("it is live again", `!$("main.stale") && !$("#board").hidden`)

	s.handle("agents", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	s.pass(time.Second)
	s.pass(2500 * time.Millisecond)
	s.check("a late answer is shown", `$("main.stale")`)
}
