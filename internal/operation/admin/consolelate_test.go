package admin

import (
	"fmt"

	"github.com/chromedp/chromedp"

	"stayline/internal/operation/admin/api"
)

// hold keeps back the requests whose address has a text, until release.
func (m manager) hold(text string) {
	m.do(chromedp.Evaluate(fmt.Sprintf(`{
		const plain = window.fetch, released = new Promise((go) => (window.held ??= []).push(go));
		window.fetch = (url, options) => String(url).includes(%q) ? released.then(() => plain(url, {...options, signal: null})) : plain(url, options);
	}; 0`, text), nil))
}

func (m manager) release() { m.do(chromedp.Evaluate("held.forEach((go) => go())", nil)) }

func (m manager) strike(path string, keys ...string) {
	m.Helper()
	for _, key := range keys {
		m.on(fieldAt(path)+" input", fmt.Sprintf(`e.dispatchEvent(new KeyboardEvent("keydown", {key: %q, bubbles: true}))`, key))
	}
}

func (m manager) holds(path, text string) {
	m.Helper()
	m.until(fmt.Sprintf(`document.querySelector(%q).value === %q`, fieldAt(path)+" input", text))
}

func (m manager) choosesBeforeTheListComes(token api.Token) {
	m.visit(token, "office/acme/phones/new", "New phone")
	m.fill("extension", "200")
	m.fill("forward.busy", "jo")
	m.shows(fieldAt("forward.busy")+" [role=option]", "Joanna")
	m.hold("q=101")
	m.fill("forward.busy", "101")
	m.strike("forward.busy", "ArrowDown", "Enter")
	m.hold("q=joan")
	m.fill("forward.no_answer", "joan")
	m.strike("forward.no_answer", "ArrowDown", "Enter")
	m.release()
	m.save("main", "Phone 200 was added")
	m.stored("/v1/tenants/acme/phones/200", `"forward":{"busy":"101","no_answer":"100"}`)
}

func (m manager) savesBeforeALookUpEnds(token api.Token) {
	m.visit(token, "office/acme/phones/new", "New phone")
	m.hold("q=ann")
	m.fill("forward.busy", "ann")
	m.fill("forward.no_answer", "joanna")
	m.fill("extension", "102")
	m.holds("forward.no_answer", "Joanna (phone 100)")
	m.press("main form .primary")
	m.release()
	m.shows("main", "Phone 102 was added")
	m.stored("/v1/tenants/acme/phones/102", `"forward":{"busy":"101","no_answer":"100"}`)
}

func (m manager) typesMembersQuickly(token api.Token) {
	must(m.text(m.client, "PUT", "/v1/tenants/acme/phones/102", `{"name":"Cy","password":"a long enough secret"}`))
	m.visit(token, "office/acme/groups/new", "New ring group")
	m.fill("extension", "200")
	m.hold("q=ann")
	for _, member := range []string{"ann", "100", "cy"} {
		m.on(fieldAt("members")+" input", fmt.Sprintf(`e.focus(); e.value += %q; e.dispatchEvent(new Event("input", {bubbles: true}))`, member))
		m.strike("members", "Enter")
	}
	m.release()
	m.save("main", "was added")
	m.stored("/v1/tenants/acme/groups/200", `"members":["101","100","102"]`)
}

func (m manager) typesASharedName(token api.Token) {
	must(m.text(m.client, "PUT", "/v1/tenants/acme/phones/102", `{"name":"Ann","password":"a long enough secret"}`))
	m.visit(token, "office/acme/phones/edit/100", "Phone 100")
	m.fill("forward.busy", "Ann")
	m.save(fieldAt("forward.busy"), "Several are called Ann")
	m.choose("forward.busy", "102", "Ann (phone 102)")
	m.fill("password", "a")
	m.save(fieldAt("password"), "at least 8 characters")
	m.fill("password", "a long enough secret")
	m.save("main", "Phone 100 was saved")
	m.stored(joanna, `"busy":"102"`)
}

func (m manager) movesANumber(token api.Token) {
	const number = "/v1/numbers/+12025550100"
	must(m.text(m.client, "PATCH", "/v1/tenants/beta/phones/100", `{"name":"Bea"}`))
	must(m.text(m.client, "PATCH", number, `{"hours":{"time_zone":"UTC","open":["mon 09:00-17:00"],"closed":"100"}}`))
	m.visit(token, "setup/numbers/edit/+12025550100", "Number")
	m.holds("destination", "Joanna (phone 100)")
	m.choose("tenant", "bet", "beta")
	m.check("nobody of the old tenant is named", `![...document.querySelectorAll("main input")].some((input) => input.value.includes("Joanna"))`)
	m.save(fieldAt("destination"), "This is needed")
	m.shows(fieldAt("hours.closed"), "This is needed")
	m.choose("destination", "bea", "Bea (phone 100)")
	m.choose("hours.closed", "bea", "Bea (phone 100)")
	m.press("main form:not([aria-busy]) .primary")
	m.press("#confirm[open] .primary")
	m.shows("main", "was saved")
	m.stored(number, `"tenant":"beta"`)
}

func (m manager) turnsOnAMailboxSecond(token api.Token) {
	m.visit(token, "office/acme/phones/edit/100", "Phone 100")
	m.press(fieldAt("voicemail") + " input")
	m.fill("name", "Jo")
	must(m.text(m.client, "PATCH", joanna, `{"voicemail":{"email":"jo@acme.example"}}`))
	m.save("main", "Save again")
	m.check("the form shows the other's address", `$("[data-path='voicemail.email'] input").value === "jo@acme.example"`)
	m.save("main", "Phone 100 was saved")
	m.stored(joanna, `"voicemail":{"email":"jo@acme.example"}`)
}

func (m manager) importsAfterTheTenantHasGone(token api.Token) {
	m.visit(token, "setup/import", "Import")
	m.upload("file", "phones.csv", []byte("tenant,domain,extension,password\nbeta,beta.example,103,a long enough secret\n"))
	m.press("main form > button")
	m.shows(".preview", "To add: 1.")
	must(m.text(m.client, "DELETE", "/v1/tenants/beta", ""))
	must(m.text(m.client, "PUT", "/v1/tenants/beta", `{"domain":"beta.example"}`))
	m.press(".preview .primary")
	m.shows("main", "imported")
	m.expect(m.client, "103", []exchange{{"GET /v1/phones", "", 200, ""}})
	m.shows(".preview", "Nothing was imported", "To add: 1.")

	m.on(".preview .primary", `const plain = window.fetch;
		window.fetch = (url, options) => plain(url, options).then((answer) => String(url).includes("dry_run=false") ? Promise.reject(new TypeError("lost")) : answer);
		e.click()`)
	m.shows(".preview", "may have been imported")
}

func listsOfSoundRefresh(s stage) {
	const item = `{"id": "%d", "extension": "100", "from": "+1202555010%[1]d", "from_name": "", "to": "100", "at": "2027-01-08T12:00:00Z", "length_ms": 61000}`
	comesToShow := func(text string) {
		s.Helper()
		s.until(fmt.Sprintf(`document.querySelector("main").innerText.includes(%q) || pass(1000)`, text))
	}
	for list, empty := range map[string]string{"messages": "There are no messages", "recordings": "No recording matches"} {
		s.do(chromedp.Navigate("about:blank"))
		s.visit("office/acme/" + list)
		s.shows("main", empty)
		s.answer(list, listOf("", fmt.Sprintf(item, 1)))
		comesToShow("+12025550101")
		s.do(chromedp.Evaluate(`window.row = document.querySelector("main tbody tr"); 0`, nil))
		s.fail(list)
		comesToShow("does not answer")
		s.answer(list, listOf("", fmt.Sprintf(item, 1), fmt.Sprintf(item, 2)))
		comesToShow("+12025550102")
		s.check("a row, and so the sound that it plays, outlasts refreshes", `row.isConnected && !$("main .problem")`)
	}
}

func liveCallsShowEveryParty(s stage) {
	s.answer("calls", listOf("", `{"id": "c1", "tenant": "acme", "from": "+12025550177", "to": "+12025550100", "started_at": "2027-01-08T12:00:00Z", "owner": "s1", "epoch": 1,
		"parties": ["+12025550101", "+12025550102", "+12025550103", "+12025550104", "150"]}`))
	s.visit("calls")
	s.shows("#calls", "150")
	s.check("no cell is cut off", `[...document.querySelectorAll("#calls td")].every((cell) => cell.scrollWidth <= cell.clientWidth)`)
}

func phoneSaysThatItIsCutOff(s stage) {
	s.do(chromedp.Navigate(s.url+"/phone.html"), chromedp.Evaluate(`
		window.WebSocket = class {
			static OPEN = 1;
			readyState = 1;
			constructor() { window.socket = this; queueMicrotask(() => this.onopen()); }
			send(request) { queueMicrotask(() => this.onmessage({data: request.replace(/.*/, "SIP/2.0 200 OK")})); }
			close() {}
		};
		window.RTCPeerConnection = class extends RTCPeerConnection {
			addTrack(track) { window.audio = this; return super.addTrack(track); }
		};
		for (const [id, value] of Object.entries({server: "127.0.0.1", domain: "acme.example", extension: "100", number: "101"})) document.getElementById(id).value = value;
		document.getElementById("tone").checked = true;
		document.getElementById("account").onsubmit(new Event("submit"))`, nil))
	s.shows("#state", "Ready")
	s.do(chromedp.Evaluate(`socket.onclose()`, nil))
	s.shows("#state", "Not connected")
	s.do(chromedp.Evaluate(`document.getElementById("phone").onsubmit(new Event("submit"))`, nil))
	s.shows("#state", "Waiting for a connection, to call 101")
	s.until(`window.audio`)
	s.do(chromedp.Evaluate(`Object.defineProperty(audio, "connectionState", {value: "failed"}).onconnectionstatechange()`, nil))
	s.shows("#problem", "the connection to the cluster was lost")
}
