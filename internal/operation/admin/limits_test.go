package admin

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"stayline/internal/base/nettest"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/sounds"
)

// swell passes on copies of a valid value, each with one of the schema's strings, lists or maps made too large.
func swell(schemas huma.Registry, schema *huma.Schema, valid any, path []string, try func(path []string, value any, wanted string)) {
	if schema.Ref != "" {
		schema = schemas.SchemaFromRef(schema.Ref)
	}
	switch schema.Type {
	case huma.TypeString:
		text, _ := valid.(string)
		if strings.HasPrefix(text, uploadPrefix) { // A sound may be that long, and its name may not.
			text = ""
		}
		try(path, text+strings.Repeat("1", 70_000), "")
		try(path, text+strings.Repeat(" ", 70_000), "")
	case huma.TypeArray:
		item := valid.([]any)[0] // Each list needs an example.
		try(path, slices.Repeat([]any{item}, 6000), "must list")
		swell(schemas, schema.Items, item, path, func(path []string, value any, wanted string) { try(path, []any{value}, wanted) })
	case huma.TypeObject:
		object, fields := valid.(map[string]any), schema.Properties
		if entry, isMap := schema.AdditionalProperties.(*huma.Schema); isMap {
			key, many := slices.Sorted(maps.Keys(object))[0], map[string]any{}
			for i := range 6000 {
				many[fmt.Sprint(i)] = object[key]
			}
			try(path, many, "must list")
			try(path, map[string]any{strings.Repeat(key, 70_000): object[key]}, "")
			fields = map[string]*huma.Schema{key: entry}
		}
		for name, field := range fields {
			swell(schemas, field, object[name], append(slices.Clip(path), name), func(path []string, value any, wanted string) {
				changed := maps.Clone(object)
				changed[name] = value
				try(path, changed, wanted)
			})
		}
	}
}

// The description that is walked is docs/openapi.yaml, as TestTheDocumentedAPIIsTheServedOne shows.
func TestAllThatATenantCanWriteHasALimit(t *testing.T) {
	const hours = `"hours":{"time_zone":"UTC","open":["mon-fri 09:00-17:00"],"holidays":["2030-12-25"],"closed":"100"}`
	sound := uploadPrefix + base64.StdEncoding.EncodeToString(append(sounds.WAVHeader(1, 8000, 0), make([]byte, 16000)...))
	examples := map[string]struct{ name, body string }{
		"PUT /v1/tenants/{tenant}/phones/{name}":  {"100", `{"password":"x","forward":{},"voicemail":{},"supervisor":{"agents":["100"]}}`},
		"PUT /v1/tenants/{tenant}/groups/{name}":  {"200", `{"members":["100"],"voicemail":{},` + hours + `}`},
		"PUT /v1/tenants/{tenant}/menus/{name}":   {"500", `{"greeting":"` + sound + `","keys":{"1":"100"},` + hours + `}`},
		"PUT /v1/tenants/{tenant}/queues/{name}":  {"600", `{"agents":["100"],"priority_numbers":["+12025550100"],` + hours + `}`},
		"PUT /v1/tenants/{tenant}/parking/{name}": {"700", `{"slots":["701"]}`},
		"PUT /v1/tenants/{tenant}/rooms/{name}":   {"800", `{"pin":"1234"}`},
		"PUT /v1/tenants/{tenant}/agents/{name}":  {"100", `{"status":"in"}`},
		"PUT /v1/numbers/{name}":                  {"+12025550100", `{"tenant":"acme","destination":"100",` + hours + `}`},
		"POST /v1/calls":                          {"", `{"from":"100","to":"600"}`},
		"POST /v1/calls/{id}/transfer":            {"", `{"party":"100","to":"600"}`},
	}
	h := newOffice(t)
	h.addCall("live", "acme", h.nodes[0])
	client, _ := h.issue(api.Grant{Name: "portal", Tenant: "acme"})
	_, description := newService(Config{}, nil, nil).routes(newRouter(nil, nil))
	for path, item := range description.Paths {
		for _, operation := range []*huma.Operation{item.Put, item.Post, item.Patch} {
			if operation == nil || operation.Description != (route{access: tenants}).accessNote() || operation.RequestBody == nil || operation.RequestBody.Content["application/json"] == nil {
				continue
			}
			schema, example := operation.RequestBody.Content["application/json"].Schema, examples[operation.Method+" "+path]
			if operation == item.Patch && item.Put != nil { // What a patch makes is checked as that PUT.
				continue
			}
			delete(examples, operation.Method+" "+path)
			target := strings.NewReplacer("{tenant}", "acme", "{name}", example.name, "{id}", "live").Replace(path)
			var valid any
			if nettest.Must(t, json.Unmarshal([]byte(cmp.Or(example.body, "{}")), &valid)); operation == item.Put {
				h.expect(client, "hush", []exchange{{"PUT " + target, example.body, 200, ""}})
			}
			swell(description.Components.Schemas, schema, valid, nil, func(field []string, value any, wanted string) {
				said, err := h.text(client, operation.Method, target, string(must(json.Marshal(value))))
				if status := statusOf(err); status != http.StatusUnprocessableEntity && status != http.StatusForbidden || !strings.Contains(said, wanted) {
					t.Errorf("%s %s with a huge %s: %d %.200s", operation.Method, path, strings.Join(field, "."), status, said)
				}
			})
		}
	}
	if len(examples) > 0 {
		t.Errorf("the walk missed %q", slices.Sorted(maps.Keys(examples)))
	}
}

func TestAHugeRequestIsRefusedBeforeItIsDecodedOrMerged(t *testing.T) {
	h := newOffice(t)
	const queue = " /v1/tenants/acme/queues/600"
	agents, fields := `{"agents":[`+strings.Repeat(`"",`, maxValues)+`""]}`, map[int]string{}
	for i := range maxPatchFields + 1 {
		fields[i] = ""
	}
	h.expect(h.client, "hush", []exchange{
		{"PUT" + queue, agents, 422, "100000 values"},
		{"PATCH" + queue, agents, 422, "100000 values"},
		{"PATCH /v1/tenants/acme", fmt.Sprintf(`{"prompts":%s}`, must(json.Marshal(fields))), 422, "1000 fields"},
		{"GET /v1/phones?q=" + strings.Repeat("1", 256), "", 422, "255"},
	})
}

func TestATokenHasFewLargeBodiesAtOnce(t *testing.T) {
	a := newAllowance()
	if !a.begin(maxGreetingBytes) || !a.begin(maxGreetingBytes-1) || a.begin(2<<20) || !a.begin(1000) {
		t.Error("two of the largest and a small one should pass, and no more")
	}
	a.end(maxGreetingBytes)
	if a.end(maxGreetingBytes - 1); !a.begin(maxChangeBytes) {
		t.Error("the largest change does not pass alone")
	}
}

func TestATenantsTokenAddsNothingPastItsShare(t *testing.T) {
	h, large := newOffice(t), directory.Tenant{Name: "acme"}
	for i := range 40 {
		supervisor := &directory.Supervisor{Agents: slices.Repeat([]string{strings.Repeat("1", 250)}, 900)}
		large.Phones = append(large.Phones, directory.Phone{Extension: fmt.Sprint(200 + i), Password: "x", Supervisor: supervisor, Voicemail: &directory.Voicemail{PIN: "4711"}})
	}
	must(h.client.Change(t.Context(), directory.Change{File: directory.File{Tenants: []directory.Tenant{large}}}))
	client, _ := h.issue(api.Grant{Name: "portal", Tenant: "acme"})
	h.expect(client, "hush", []exchange{
		{"PUT /v1/tenants/acme/phones/101", `{"password":"x"}`, 422, "8 MiB"},
		{"PATCH /v1/tenants/acme/phones/100", `{"password":"y"}`, 200, ""},
		{"DELETE /v1/tenants/acme/phones/200", "", 200, ""},
		{"PATCH /v1/tenants/acme/phones/201", `{"voicemail":null}`, 200, ""},
		{"PATCH /v1/tenants/acme/phones/202", `{"voicemail":{"pin":"4712"}}`, 200, ""},
	})
}

func TestGreetingsThatComeTogetherKeepToTheQuota(t *testing.T) {
	h, tenant := newOffice(t), directory.Tenant{Name: "acme", StorageMB: 1}
	for i := range 12 {
		tenant.Phones = append(tenant.Phones, directory.Phone{Extension: fmt.Sprint(200 + i), Voicemail: &directory.Voicemail{}})
	}
	must(h.client.Change(t.Context(), directory.Change{File: directory.File{Tenants: []directory.Tenant{tenant}}}))
	var uploads, saving sync.WaitGroup
	saving.Add(len(tenant.Phones))
	h.mailboxes.Files.(*memoryFiles).saving.Store(new(func() { saving.Done(); saving.Wait() }))
	for _, phone := range tenant.Phones {
		uploads.Go(func() { h.greet("acme", phone.Extension, 70) })
	}
	if uploads.Wait(); must(h.mailboxes.Used(t.Context(), notes.Tenant{Name: "acme"})) != 70*8000 {
		t.Error("exactly one greeting should be stored")
	}
}

func TestEachLargeBodyHasTheTimeForSound(t *testing.T) {
	_, description := newService(Config{}, nil, nil).routes(newRouter(nil, nil))
	for path, item := range description.Paths {
		for _, operation := range []*huma.Operation{item.Put, item.Post, item.Patch} {
			if operation != nil && operation.MaxBodyBytes > 1<<20 && operation.BodyReadTimeout < time.Minute {
				t.Errorf("%s %s has only %v", operation.Method, path, operation.BodyReadTimeout)
			}
		}
	}
}
