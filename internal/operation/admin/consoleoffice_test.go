package admin

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
)

// manager uses the Office and Setup tabs.
type manager struct{ page }

func fieldAt(path string) string { return "[data-path='" + path + "']" }

// on waits for an element, and then runs a statement on it as e, in one step that no redrawing can come between.
func (m manager) on(selector, statement string) {
	m.Helper()
	m.until(fmt.Sprintf(`((e) => { if (e) { %s; return true } })(document.querySelector(%q))`, statement, selector))
}

func (m manager) press(selector string) { m.Helper(); m.on(selector, "e.click()") }

func (m manager) fill(path, text string) {
	m.Helper()
	m.on(fieldAt(path)+" input", fmt.Sprintf(`e.focus(); e.value = %q; e.dispatchEvent(new Event("input", {bubbles: true}))`, text))
}

func (m manager) choose(path, text, option string) {
	m.Helper()
	m.fill(path, text)
	m.shows(fieldAt(path)+" [role=option]", option)
	m.press(fieldAt(path) + " [role=option]")
}

func (m manager) upload(path, name string, content []byte) {
	file := filepath.Join(m.TempDir(), name)
	must(0, os.WriteFile(file, content, 0o600))
	m.do(chromedp.SetUploadFiles(fieldAt(path)+" input", []string{file}, chromedp.ByQuery))
}

func (m manager) save(selector string, wanted ...string) {
	m.Helper()
	m.press("main form:not([aria-busy]) .primary")
	m.shows(selector, wanted...)
}

func (m manager) visit(token api.Token, view, heading string) {
	m.Helper()
	m.do(chromedp.Navigate("about:blank"), chromedp.Navigate("https://"+m.nodes[2].admin()+"/#"+string(token)+"/"+view))
	m.shows("section h2", heading)
}

func (m manager) stored(path, wanted string) {
	m.Helper()
	m.expect(m.client, "ha1", []exchange{{"GET " + path, "", 200, wanted}})
}

func TestAnOfficeIsManagedOnThePage(t *testing.T) {
	t.Parallel()
	m := manager{page{newHarness(t), browser(t)}}
	m.atLevelTwo()
	m.do(emulation.SetFocusEmulationEnabled(true)) // A headless window has no focus, so nothing in it would lose that.
	_, token := m.issue(api.Grant{Name: "acme", Tenant: "acme"})
	m.addsAPhone(token)
	m.editsBesideSomebodyElse(token)
	m.addsAMenu(token)
	m.importsASheet()
	m.onlyReads()
	m.hasEveryField()
	deletesTheChosenSound(newStage(m.ctx, t))
}

const annsName = `Ann <img src=x onerror=alert(1)>`

func (m manager) addsAPhone(token api.Token) {
	m.visit(token, "office/acme/phones/new", "New phone")
	m.fill("extension", "100")
	m.fill("name", annsName)
	m.save(fieldAt("extension"), "exists already")
	m.fill("extension", "..")
	m.save("main", "cannot be just dots")
	m.fill("extension", "101")
	m.fill("forward.busy", "999")
	m.save(fieldAt("forward.busy"), "There is no phone 999")
	m.fill("forward.busy", "+442079460000")
	m.save(fieldAt("forward.busy"), "may not call that country")
	m.fill("forward.busy", "+1 (202) 555-0177")
	m.save("main", "Phone 101 was added", "101@acme.example", annsName)
	m.stored("/v1/tenants/acme/phones/101", `"forward":{"busy":"+12025550177"}`)
}

func (m manager) editsBesideSomebodyElse(token api.Token) {
	const phone = "/v1/tenants/acme/phones/100"
	m.visit(token, "office/acme/phones/edit/100", "Phone 100")
	must(m.text(m.client, "PATCH", phone, `{"name":"Theirs","ring_s":7}`))
	m.fill("name", "Mine")
	m.choose("forward.always", "ann", annsName+" (phone 101)")
	m.save(fieldAt("name"), "somebody else changed this to: Theirs")
	m.stored(phone, `"name":"Theirs","ring_s":7}`)
	must(m.text(m.client, "PATCH", phone, `{"forward":{"busy":"101"}}`))
	m.save("main", "Save again if both are right")
	m.stored(phone, `"name":"Theirs"`)
	m.save("main", "Phone 100 was saved")
	m.stored(phone, `"name":"Mine","ring_s":7,"forward":{"always":"101","busy":"101"}}`)

	m.visit(token, "office/acme/phones/edit/101", "Phone 101")
	must(m.text(m.client, "PATCH", "/v1/tenants/acme/phones/101", `{"password":"theirs"}`))
	m.fill("password", "my own secret")
	m.save(fieldAt("password"), "somebody else saved")
}

func (m manager) addsAMenu(token api.Token) {
	const menu = "/v1/tenants/acme/menus/500"
	m.visit(token, "office/acme/menus/new", "New menu")
	m.save(fieldAt("greeting"), "This is needed")
	m.upload("greeting", "hello.wav", sounds.WAV(bytes.Repeat([]byte{1, 200}, 8000)))
	m.shows(fieldAt("greeting"), "Not saved yet")
	m.choose("keys.#", "mine", "Mine (phone 100)")
	m.save("main", "Menu 500 was added", "#: Mine (phone 100)")

	// Only the row of hours that is touched is written anew.
	must(m.text(m.client, "PATCH", menu, `{"hours":{"time_zone":"UTC","open":["Fri-Mon 9:00-24:00","tue,wed 22:00-02:00"],"holidays":["12-24..01-02"],"closed":"100"}}`))
	m.visit(token, "office/acme/menus/edit/500", "Menu 500")
	m.press(fieldAt("greeting") + " button")
	m.until(`document.querySelector("main audio").duration === 2`)
	m.press(fieldAt("hours.open") + " .day:nth-child(3) input")
	m.save("main", "Menu 500 was saved")
	m.stored(menu, `"open":["mon,wed,fri-sun 09:00-24:00","tue,wed 22:00-02:00"],"holidays":["12-24..01-02"]`)

	m.shows(".night", "Turn it on")
	m.press(".night button")
	m.shows(".night", "Turn it off")
	m.stored("/v1/tenants/acme", `"domain":"acme.example","night":true`)
}

func (m manager) importsASheet() {
	var sheet strings.Builder
	sheet.WriteString("extension,password,name,floor\n")
	for i := range 60 {
		fmt.Fprintf(&sheet, "%d,secret,Person %d,1\n", 200+i, i)
	}
	m.visit(m.token, "setup/import", "Import")
	m.upload("file", "staff.csv", []byte(sheet.String()))
	m.choose("tenant", "bet", "beta")
	m.press("main form > button")
	m.shows(".preview", "To add: 60", "left out: floor", "phone 259")
	if phones := must(api.Fetch[api.Page[directory.TenantPhone]](m.Context(), m.client, api.Request{Path: "/v1/phones"})); len(phones.Items) != 3 {
		m.Errorf("there are %d phones after a preview", len(phones.Items))
	}
	m.press(".preview .primary")
	m.shows("main", "60 added")

	m.visit(m.token, "office/beta", "Phones")
	m.press(".pager:not([hidden]) button:last-child")
	m.shows("main tbody", "Person 59")
	m.enter("main [type=search]", "person 7")
	m.shows("main tbody tr", "Person 7")
}

func (m manager) onlyReads() {
	_, token := m.issue(api.Grant{Name: "viewer", ReadOnly: true})
	for view, heading := range map[string]string{"office/acme/phones/edit/100": "Phone 100", "office/acme/groups/new": "Ring groups", "setup/import": "Tenants"} {
		m.visit(token, view, heading)
		m.check(view+" has nothing that writes", `!$("main :is(.add, input:not([type=search]), select, button:not(.pager *))")`)
	}
}

func (m manager) hasEveryField() {
	var forms map[string][]string
	m.do(chromedp.Evaluate(`Promise.all(["office", "setup"].map((tab) => import("./assets/manage/" + tab + "-kinds.js"))).then((tabs) => window.forms = Object.fromEntries(
		tabs.flatMap(({kinds}) => Object.values(kinds)).map(({path, parts}) => [path, parts.flatMap(({fields}) => fields.map(({path}) => path.replace(/^keys\..$/, "keys")))]))); 0`, nil))
	m.until("window.forms")
	m.do(chromedp.Evaluate("forms", &forms))
	for kind, thing := range map[string]any{
		"phones": directory.Phone{}, "groups": directory.Group{}, "menus": directory.Menu{}, "queues": directory.Queue{}, "rooms": directory.Room{}, "parking": directory.Parking{},
		"numbers": directory.NumberRow{}, "tenants": directory.Tenant{}, "trunks": directory.Trunk{}, "routes": directory.Route{}, "emergency": directory.Emergency{},
	} {
		wanted := slices.DeleteFunc(pathsOf(reflect.TypeOf(thing), ""), func(path string) bool {
			outer, _, _ := strings.Cut(path, ".")
			return slices.Contains([]string{"ha1", "ha1_sha256", "prompts", "night", "music"}, path) && kind != "queues" || kind == "tenants" && forms[outer] != nil
		})
		slices.Sort(wanted)
		if slices.Sort(forms[kind]); !slices.Equal(slices.Compact(forms[kind]), wanted) {
			m.Errorf("the form of %s, in console/page/assets/manage, has %q and not %q", kind, forms[kind], wanted)
		}
	}
}

func pathsOf(thing reflect.Type, prefix string) (paths []string) {
	for field := range thing.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.Type.Kind() == reflect.Pointer && field.Type.Elem().Kind() == reflect.Struct {
			paths = append(paths, pathsOf(field.Type.Elem(), name+".")...)
		} else {
			paths = append(paths, prefix+name)
		}
	}
	return paths
}

// The two rows of each list look the same.
func deletesTheChosenSound(s stage) {
	m := manager{s.page}
	item := func(id string) string {
		return fmt.Sprintf(`{"id": %q, "extension": "100", "from": %q, "from_name": "", "to": "100", "at": "2027-01-08T12:00:00Z", "length_ms": 61000}`, id, annsName)
	}
	for _, list := range []string{"messages", "recordings"} {
		s.answer(list, listOf("", item("first"), item("second")))
		s.handle(list+"/second", func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete {
				s.answer(list, listOf("", item("first")))
			}
			w.WriteHeader(http.StatusNoContent)
		})
		s.do(chromedp.Navigate("about:blank"))
		s.visit("office/acme/" + list)
		m.shows("main tbody", annsName, "1:01")
		m.press("main tr:nth-child(2) .danger")
		m.press("#confirm[open] .primary")
		m.until(`document.querySelectorAll("main tbody tr").length === 1`)
	}
}
