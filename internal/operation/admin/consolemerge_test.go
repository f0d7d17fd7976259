package admin

import (
	"stayline/internal/operation/admin/api"
)

const acmesNumber = "/v1/numbers/+12025550100"

// opensANumber gives beta people with acme's extensions, and shows acme's number to the operator.
func (m manager) opensANumber(token api.Token) {
	must(m.text(m.client, "PATCH", "/v1/tenants/beta/phones/100", `{"name":"Bea"}`))
	must(m.text(m.client, "PUT", "/v1/tenants/beta/phones/101", `{"name":"Bert","password":"a long enough secret"}`))
	m.visit(token, "setup/numbers/edit/+12025550100", "Number")
	m.holds("destination", "Joanna (phone 100)")
}

func (m manager) saveAndConfirm() {
	m.press("main form:not([aria-busy]) .primary")
	m.press("#confirm[open] .primary")
}

func (m manager) movesANumberSecond(token api.Token) {
	m.opensANumber(token)
	m.choose("tenant", "bet", "beta")
	m.choose("destination", "bea", "Bea (phone 100)")
	must(m.text(m.client, "PATCH", acmesNumber, `{"destination":"101"}`))
	m.saveAndConfirm()
	m.shows(fieldAt("destination"), "was dropped")
	m.saveAndConfirm()
	m.shows("main", "was saved")
	m.stored(acmesNumber, `"tenant":"beta","number":"+12025550100","destination":"100"`)
}

func (m manager) editsANumberThatHasMoved(token api.Token) {
	m.opensANumber(token)
	m.choose("destination", "101", "Ann (phone 101)")
	must(m.text(m.client, "PATCH", acmesNumber, `{"tenant":"beta"}`))
	m.save(fieldAt("destination"), "was dropped")
	m.holds("destination", "Bea (phone 100)")
}

func (m manager) hidesHoursThroughAMove(token api.Token) {
	must(m.text(m.client, "PATCH", acmesNumber, `{"hours":{"time_zone":"UTC","open":["mon 09:00-17:00"],"closed":"101"}}`))
	m.opensANumber(token)
	m.press(fieldAt("hours") + " input")
	m.choose("tenant", "bet", "beta")
	m.press(fieldAt("hours") + " input")
	m.save(fieldAt("hours.closed"), "This is needed")
}

func (m manager) emptiesAMergedMailbox(token api.Token) {
	m.visit(token, "office/acme/phones/edit/100", "Phone 100")
	m.press(fieldAt("voicemail") + " input")
	m.fill("voicemail.email", "jo@acme.example")
	must(m.text(m.client, "PATCH", joanna, `{"name":"Jo"}`))
	m.save("main", "Save again")
	m.fill("voicemail.email", "")
	m.save("main", "Phone 100 was saved")
	m.stored(joanna, `"voicemail":{}`)
}

func (m manager) supervisesNobody(token api.Token) {
	m.visit(token, "office/acme/phones/edit/100", "Phone 100")
	m.on(fieldAt("supervisor"), `e.closest("details").open = true`)
	m.press(fieldAt("supervisor") + " input")
	for _, typed := range []string{"an", "999"} {
		m.fill("supervisor.agents", typed)
		m.save(fieldAt("supervisor.agents"), "Nobody is called "+typed)
	}
	for typed, shown := range map[string]string{"ann": "Ann (phone 101)", "*": "*"} {
		m.fill("supervisor.agents", typed)
		m.strike("supervisor.agents", "Enter")
		m.shows(fieldAt("supervisor.agents")+" .chosen", shown)
	}
	m.save("main", "Phone 100 was saved")
	m.stored(joanna, `"101"`)
}

func (m manager) filtersMessagesByName(token api.Token) {
	must(m.text(m.client, "PATCH", joanna, `{"voicemail":{}}`))
	m.visit(token, "office/acme/messages", "Messages")
	m.on(".filters input", `e.focus(); e.value = "Joanna"; e.dispatchEvent(new Event("input"))`)
	m.on(".filters input", `e.dispatchEvent(new KeyboardEvent("keydown", {key: "Enter"}))`)
	m.until(`location.hash.endsWith("/messages/100")`)
}

func aClosedMailboxNamesNobody(s stage) {
	s.answer("tenants/acme/destinations", listOf("", `{"destination": "100", "kind": "phone", "name": "Successor"}`))
	const message = `{"id": "1", "from": "+12025550101", "from_name": "", "at": "2027-01-08T12:00:00Z", "length_ms": 1000, "extension": "100"`
	s.answer("messages", listOf("", message+`, "former": true}`))
	s.visit("office/acme/messages")
	s.shows("main tbody", "Closed mailbox 100")
}
