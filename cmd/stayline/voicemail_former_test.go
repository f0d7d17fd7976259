package main

import (
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/sounds"
)

func TestAnExtensionsNextHolderGetsAnEmptyMailbox(t *testing.T) {
	t.Parallel()
	const box = "/v1/tenants/acme/mailboxes/101"
	f := newOffice(newOperator(t), func(*config.Node) {})
	f.write("office.yaml", withMailboxes)
	f.run("apply office.yaml --dir c", 0, "")
	f.leave(notes.Tenant{Name: "acme"})
	f.expectMessages(f.said)
	message := "/v1/messages/" + f.messages()[0].ID
	tenant, err := api.NewClient(f.cluster.Addresses(), api.Token(strings.TrimSpace(f.run("token create acme --tenant acme --dir c", 0, "stayline_"))))
	nettest.Must(t, err)
	defer tenant.Close()
	expect := func(client *api.Client, asked, body string, status int, has string) {
		t.Helper()
		method, path, _ := strings.Cut(asked, " ")
		if got, answer := request(t, client, method, path, []byte(body)); got != status || !strings.Contains(string(answer), has) {
			t.Errorf("%s gets %d %.200q", asked, got, answer)
		}
	}
	greeting := string(sounds.WAV(make([]byte, 8000)))
	expect(tenant, "PUT "+box+"/greeting", greeting, 204, "")
	expect(f.client(), "DELETE /v1/tenants/acme/phones/101", "", 200, "")
	f.run("apply office.yaml --dir c", 0, "")

	expect(tenant, "GET "+box, "", 200, `"new":0,"saved":0`)
	expect(tenant, "GET /v1/messages", "", 200, `"items":[]`)
	for _, path := range []string{message, message + "/audio", box + "/greeting", box + "~0/greeting"} {
		expect(tenant, "GET "+path, "", 404, "")
	}
	lamp := f.watchLamp()
	f.await("the lamp is told", func() bool { return lamp() != "" })
	if !strings.Contains(lamp(), "0/0") {
		t.Fatalf("the lamp shows %q", lamp())
	}
	expect(f.client(), "GET "+message, "", 200, `"former":true`)
	expect(tenant, "PUT "+box+"/greeting", greeting, 204, "")

	f.run("backup --unencrypted saved --dir c", 0, "")
	fresh := newOperator(t)
	defer upAlone(fresh)()
	fresh.run("restore "+filepath.Join(f.folder, "saved")+" --dir c", 0, "")
	fresh.expectMessages(f.said)
	expect(fresh.client(), "GET "+box, "", 200, `"new":0,"saved":0,"greeting_ms":1000`)

	expect(f.client(), "DELETE /v1/tenants/acme/phones/101", "", 200, "")
	expect(tenant, "GET "+box+"~1/greeting", "", 404, "")
	expect(f.client(), "DELETE "+box, "", 204, "")
	expect(f.client(), "GET "+message, "", 404, "")
	f.run("apply office.yaml --dir c", 0, "")
	expect(tenant, "GET "+box, "", 200, `"tenant_used_bytes":0`)
}
