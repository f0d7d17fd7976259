package admin

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"stayline/internal/operation/admin/api"
)

func TestThePageSavesWhatWasTypedOrPreviewedOrAsks(t *testing.T) {
	t.Parallel()
	chromium := browser(t)
	must(0, chromedp.Run(chromium))
	for name, test := range map[string]func(manager, api.Token){
		"names": manager.typesNames, "an emptied forward": manager.emptiesAForward, "an old preview": manager.importsLate,
		"a change just before the import": manager.importsJustAfterAChange, "a number that moves": manager.previewsAMove,
		"hours": manager.typesHours, "back and a refused greeting": manager.leavesAMenu,
		"keys before the list": manager.choosesBeforeTheListComes, "a late look-up": manager.savesBeforeALookUpEnds, "quick members": manager.typesMembersQuickly,
		"a shared name": manager.typesASharedName, "a number's new tenant": manager.movesANumber, "a mailbox turned on twice": manager.turnsOnAMailboxSecond,
		"a namesake after the preview": manager.importsAfterTheTenantHasGone, "a move beside an edit": manager.movesANumberSecond,
		"an edit beside a move": manager.editsANumberThatHasMoved, "hours kept through a move": manager.hidesHoursThroughAMove,
		"a merged mailbox": manager.emptiesAMergedMailbox, "half an agent's name": manager.supervisesNobody, "a mailbox's owner": manager.filtersMessagesByName,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, closeTab := chromedp.NewContext(chromium)
			m := manager{page{newHarness(t), ctx}}
			t.Cleanup(closeTab)
			m.atLevelTwo()
			m.do(emulation.SetFocusEmulationEnabled(true))
			must(m.text(m.client, "PATCH", joanna, `{"name":"Joanna"}`))
			must(m.text(m.client, "PUT", "/v1/tenants/acme/phones/101", `{"name":"Ann","password":"a long enough secret"}`))
			_, token := m.issue(api.Grant{Name: "operator"})
			test(m, token)
		})
	}
}

const joanna = "/v1/tenants/acme/phones/100"

func (m manager) typesNames(token api.Token) {
	m.visit(token, "office/acme/phones/new", "New phone")
	m.fill("extension", "102")
	m.fill("forward.busy", "anna")
	m.save(fieldAt("forward.busy"), "There is no phone anna")
	m.fill("forward.busy", "ann")
	m.save("main", "Phone 102 was added")
	m.stored("/v1/tenants/acme/phones/102", `"busy":"101"`)
}

func (m manager) emptiesAForward(token api.Token) {
	m.visit(token, "office/acme/phones/edit/100", "Phone 100")
	for _, forward := range []string{"101", ""} {
		m.fill("forward.always", forward)
		m.fill("name", "Jo")
	}
	must(m.text(m.client, "PATCH", joanna, `{"forward":{"busy":"101"}}`))
	m.save("main", "Save again")
	m.save("main", "Phone 100 was saved")
	m.stored(joanna, `"name":"Jo","forward":{"busy":"101"}`)
}

func (m manager) importsLate(token api.Token) {
	m.visit(token, "setup/import", "Import")
	m.upload("file", "phones.csv", []byte("tenant,domain,extension,name,password\nacme,acme.example,101,Ann,a long enough secret\nacme,acme.example,103,Cy,a long enough secret\n"))
	m.press("main form > button")
	m.shows(".preview", "To add: 1. To update: 0.")
	must(m.text(m.client, "PATCH", "/v1/tenants/acme/phones/101", `{"name":"Anne"}`))
	m.press(".preview .primary")
	m.shows(".preview", "Nothing was imported", "To add: 1. To update: 1.")
	m.stored("/v1/tenants/acme/phones/101", `"name":"Anne"`)
}

func (m manager) importsJustAfterAChange(token api.Token) {
	m.visit(token, "setup/import", "Import")
	m.upload("file", "phones.csv", []byte("tenant,domain,extension,name,password\nacme,acme.example,101,Ann,another long secret\n"))
	m.press("main form > button")
	m.shows(".preview", "To update: 1.")
	m.on(".preview .primary", `const plain = window.fetch;
		window.fetch = (url, ...rest) => !String(url).includes("dry_run=false") ? plain(url, ...rest) :
			new Promise((go) => (window.letGo = go)).then(() => (window.fetch = plain)(url, ...rest));
		e.click()`)
	m.until("!!window.letGo")
	must(m.text(m.client, "PATCH", "/v1/tenants/acme/phones/101", `{"name":"Anne"}`))
	m.on(".preview", "window.letGo()")
	m.shows(".preview", "Nothing was imported")
	m.stored("/v1/tenants/acme/phones/101", `"name":"Anne"`)

	must(m.text(m.client, "PATCH", joanna, `{"name":"Jo"}`)) // The sheet does not touch that phone.
	m.press(".preview .primary")
	m.shows("main", "The sheet was imported")
	m.stored("/v1/tenants/acme/phones/101", `"name":"Ann"`)
}

func (m manager) previewsAMove(token api.Token) {
	m.visit(token, "setup/import", "Import")
	m.on(fieldAt("kind")+" select", `e.selectedIndex = 1; for (const kind of ["input", "change"]) e.dispatchEvent(new Event(kind, {bubbles: true}))`)
	m.press(fieldAt("move_numbers") + " input")
	m.upload("file", "numbers.csv", []byte("tenant,number,destination\nacme,+12025550200,100\n"))
	m.press("main form > button")
	m.shows(".preview table", "+12025550200", "acme")
}

func (m manager) typesHours(token api.Token) {
	const group = "/v1/tenants/acme/groups/200"
	must(m.text(m.client, "PUT", group, `{"members":["100"],"hours":{"time_zone":"UTC","open":["mon 09:00-17:00"],"closed":"101","holidays":["12-24..01-02"]}}`))
	m.visit(token, "office/acme/groups/edit/200", "200")
	m.fill("hours.time_zone", "India")
	m.save(fieldAt("hours.time_zone")+" .problem", "India")
	m.fill("hours.time_zone", "kolkata")
	lastDay := func(years string) {
		m.on(fieldAt("hours.holidays")+" [aria-label^=Last]", `e.value = e.value.replace(/\d+/, (year) => +year + `+years+`); e.dispatchEvent(new Event("input", {bubbles: true}))`)
	}
	lastDay("-1")
	m.save(fieldAt("hours.holidays"), "The last day is before the first")
	lastDay("1")
	m.save("main", "was saved")
	m.stored(group, `"time_zone":"Asia/Kolkata"`)
	m.stored(group, `12-24..01-02`)

	m.visit(token, "office/acme/groups/edit/200", "200")
	m.fill("hours.time_zone", "Istanbul")
	must(m.text(m.client, "PATCH", group, `{"hours":{"time_zone":"Europe/Istanbul"}}`)) // As a save whose answer was lost does.
	m.save("main", "was saved")
	m.check("the form has closed", `!$("main form")`)
}

func (m manager) leavesAMenu(token api.Token) {
	m.visit(token, "office/acme/menus", "Menus")
	m.press(`main a[href$="/new"]`)
	m.fill("extension", "555")
	m.do(chromedp.Evaluate(`history.back()`, nil))
	m.shows("#confirm", "Discard your changes")
	m.press("#confirm [value=no]")
	m.upload("greeting", "notes.wav", []byte("no sound"))
	m.shows(fieldAt("greeting"), "is not a sound")
	m.save(fieldAt("greeting"), "stays as it was")
	m.do(chromedp.Evaluate(`history.back()`, nil))
	m.press("#confirm[open] .primary")
	m.shows("section h2", "Menus")
}

func TestThePageShowsWhatIsTrue(t *testing.T) {
	t.Parallel()
	chromium := browser(t)
	for name, test := range map[string]func(stage){
		"a wrong clock": clockIsTheClusters, "partial counts": countsArePartial, "drained servers": drainsAreAWarning, "a view without its slash": viewIsNoToken,
		"a registrar that is unavailable": phoneRegistersAgain, "new messages": listsOfSoundRefresh, "many parties": liveCallsShowEveryParty,
		"a phone in an outage": phoneSaysThatItIsCutOff, "a closed mailbox": aClosedMailboxNamesNobody,
	} {
		t.Run(name, func(t *testing.T) { test(newStage(chromium, t)) })
	}
}

func phoneRegistersAgain(s stage) {
	s.visit("calls")
	s.do(chromedp.Evaluate(`
		window.states = [];
		const answers = ["503 Service Unavailable\r\nRetry-After: 7", "200 OK"];
		window.WebSocket = class {
			static OPEN = 1;
			readyState = 1;
			constructor() { queueMicrotask(() => this.onopen()); }
			send(request) {
				if (request.startsWith("REGISTER")) queueMicrotask(() => this.onmessage({data: request.replace(/.*/, "SIP/2.0 " + answers.shift())}));
			}
		};
		void import("./assets/phone/sip.js").then(({Agent}) =>
			new Agent({extension: "100", domain: "acme.example", servers: ["127.0.0.1"]}, () => {}, (state) => states.push(state)))`, nil))
	s.until("states.length > 0")
	s.pass(6 * time.Second)
	s.check("it waits, and does not blame the password", `states.join() === "unavailable"`)
	s.pass(2 * time.Second)
	s.until(`states.join() === "unavailable,registered"`)
}

func clockIsTheClusters(s stage) {
	s.handle("calls", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Date", time.Now().Add(7*time.Minute+20*time.Second).UTC().Format(http.TimeFormat))
		_, _ = io.WriteString(w, listOf("", liveCalls(100, 101)...))
	})
	s.visit("calls")
	s.shows("#calls", "7:")
}

func countsArePartial(s stage) {
	s.answer("calls", listOf("", liveCalls(100, 101)...))
	s.answer("calls/c100/trace", `{"messages": [], "record": {"takeovers": 1, "legs": []}}`)
	s.visit("calls")
	s.click("#calls .link")
	s.shows("#trace", "partial")
}

func drainsAreAWarning(s stage) {
	s.answer("status", strings.Replace(healthyStatus, `[{`, `[{"name": "s2", "server": true, "alive": true, "state": "drained", "calls": 0, "registrations": 0, "addresses": []}, {`, 1))
	s.visit("cluster")
	s.shows("#health", "No server can take over")
}

func viewIsNoToken(s stage) {
	s.visit("cluster")
	s.do(chromedp.Evaluate(`location.hash = "calls"`, nil))
	s.until(`location.hash === "#/calls" && document.querySelector("#calls") && sessionStorage.token === "token"`)
}
