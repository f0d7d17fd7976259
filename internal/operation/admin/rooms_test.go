package admin

import (
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

func TestATenantSeesAndControlsOnlyItsOwnRooms(t *testing.T) {
	h := newHarness(t)
	h.write(cluster.StartAt(level.Highest)...)
	var file directory.File
	for _, name := range []string{"acme", "zzmark"} {
		file.Tenants = append(file.Tenants, directory.Tenant{Name: name, Domain: name + ".example", Rooms: []directory.Room{{Extension: "800", PIN: "24680135"}, {Extension: "801"}}})
		party := cluster.Owned{ID: ident.CallID(name + "-a"), Summary: cluster.CallSummary{Tenant: name, StartedAt: time.Now(), InRoom: &cluster.InRoom{Muted: true}}}
		must(ledgertest.Submit(h.sessions[h.nodes[0].Incarnation], &ledger.Commit{
			Save: ledger.Save{Writes: []ledger.Write{{Call: ledger.CallOf(party)}}},
			Txns: []notes.Txn{{Number: 1, Hold: []string{notes.Tenant{Name: name}.Key("room/800/seat/1")}}},
		}))
	}
	must(h.client.Change(h.Context(), directory.Change{File: file}))
	client, _ := h.issue(api.Grant{Name: "acme", Tenant: "acme"})
	const own, foreign = " /v1/tenants/acme/rooms/800", " /v1/tenants/zzmark/rooms/800/meeting"
	h.expect(client, "24680135", []exchange{
		{"GET /v1/rooms", "", 200, `"800"`},
		{"PUT" + own, `{"moderator_pin":"12"}`, 422, "4 to 12 digits"},
		{"PUT" + own, `{"max_parties":201}`, 422, "200"},
		{"PUT" + own, `{"moderator_pin":"4321"}`, 200, ""},
		{"PATCH" + own, `{"pin":null}`, 422, "different pin"},
		{"GET" + own + "/meeting", "", 200, `"muted":true`},
		{"PATCH" + own + "/meeting", `{"locked":true}`, 200, ""},
		{"GET" + own + "/meeting", "", 200, `"locked":true`},
		{"PATCH" + own + "/meeting", `{}`, 422, "locked"},
		{"PATCH /v1/tenants/acme/rooms/801/meeting", `{"locked":true}`, 409, "empty"},
		{"GET /v1/tenants/acme/rooms/801/meeting", "", 200, `"parties":[]`},
		{"GET /v1/tenants/acme/rooms/802/meeting", "", 404, "no room"},
		{"DELETE" + own + "/meeting/parties/zzmark-a", "", 404, "no live call"},
		{"GET" + foreign, "", 404, "no room"},
		{"PATCH" + foreign, `{"locked":true}`, 404, "no room"},
		{"PATCH" + foreign + "/parties/zzmark-a", `{"muted":false}`, 404, "no room"},
	})
	h.expect(h.client, "24680135", []exchange{{"GET /v1/export", "", 200, `"rooms"`}})
}
