package admin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records/backup"
)

// changer makes changes among so few names that they often meet.
type changer struct{ *rand.Rand }

func oneOf[T any](c changer, choices ...T) T { return choices[c.IntN(len(choices))] }

func (c changer) tenant() string    { return oneOf(c, "acme", "beta") }
func (c changer) extension() string { return oneOf(c, "100", "100", "101", "102", "600", "700") }
func (c changer) number() string    { return oneOf(c, "+12025550100", "+12025550200", "+442079460000") }

func (c changer) destination() directory.Destination {
	return directory.Destination(oneOf(c, "100", c.extension(), c.number(), "voicemail:"+c.extension(), "*98", "911", "trunk:main/5"))
}

func (c changer) file() (f directory.File) {
	for range 1 + c.IntN(2) {
		t, at, to := directory.Tenant{Name: c.tenant()}, c.extension(), c.destination()
		t.Domain = t.Name + ".example"
		box := oneOf(c, nil, &directory.Voicemail{}, &directory.Voicemail{PIN: oneOf(c, "4711", "8150")})
		f.Audio = map[string]string{"tune": oneOf(c, "AAA=", "AQE=")}
		switch c.IntN(12) {
		case 0:
			t.Domain, t.CountryCode, t.Music, t.CallerID = oneOf(c, t.Domain, "other.example"), oneOf(c, "", "44"), oneOf(c, "", "tune"), oneOf(c, "", c.number())
		case 1:
			t.Groups = []directory.Group{{Extension: at, Members: []directory.Destination{to}, Voicemail: box}}
		case 2:
			t.Menus = []directory.Menu{{Extension: at, Greeting: "tune", NoInput: to}}
		case 3:
			t.Queues = []directory.Queue{{Extension: at, Agents: []directory.Destination{to}}}
		case 4:
			t.Rooms = []directory.Room{{Extension: at, PIN: oneOf(c, "", "2468")}}
		case 5:
			t.Parking = &directory.Parking{Extension: at, Slots: []string{oneOf(c, "701", c.extension())}}
		case 6:
			t.Numbers = []directory.Number{{Number: c.number(), Destination: to}}
		case 7:
			f.Routes = []directory.Route{{Prefix: oneOf(c, "+", "44", "988"), Tenant: oneOf(c, "", t.Name), Trunks: []string{"main"}}}
			f.Emergency = []directory.Emergency{{Number: "911", Trunks: []string{"main"}}}
		default:
			t.Phones = []directory.Phone{{Extension: at, Password: oneOf(c, "", "x", "y"), Voicemail: box, Forward: oneOf(c, nil, nil, &directory.Forward{Always: to})}}
		}
		f.Tenants = append(f.Tenants, t)
	}
	return f
}

func (c changer) change() directory.Change {
	kind := oneOf(c, directory.KindPhone, directory.KindGroup, directory.KindMenu, directory.KindQueue, directory.KindRoom, directory.KindParking)
	switch c.IntN(20) {
	case 0:
		return directory.Change{Delete: []directory.Ref{oneOf(c, directory.Ref{Kind: directory.KindTenant, Name: c.tenant()}, directory.Ref{Kind: directory.KindEmergency, Name: "911"})}}
	case 1:
		return directory.Change{Delete: []directory.Ref{{Kind: directory.KindNumber, Name: c.number()}}}
	case 2, 3, 4, 5:
		return directory.Change{Delete: []directory.Ref{{Kind: kind, Tenant: c.tenant(), Name: c.extension()}}}
	case 6:
		return directory.Change{Numbers: []directory.NumberRow{{Tenant: c.tenant(), Number: c.number(), Destination: c.destination()}}, MoveNumbers: true}
	case 7:
		return directory.Change{Phones: []directory.PhoneRow{{Tenant: c.tenant(), Extension: c.extension(), Password: "z", CallerID: oneOf(c, "", c.number())}}}
	}
	return directory.Change{File: c.file()}
}

// compareDryRun makes a change after its dry run, and reports whether it did anything.
func (h *harness) compareDryRun(change directory.Change) bool {
	request, before := api.Request{Method: "POST", Path: "/v1/changes", Query: url.Values{"dry_run": {"true"}}, Body: change}, h.holdings()
	foretold, refusal := api.Fetch[api.Changed](h.Context(), h.client, request)
	if h.holdings() != before {
		h.Fatalf("the dry run of %+v changed something", change)
	}
	done, err := h.client.Change(h.Context(), change)
	changed := h.holdings() != before
	if status := statusOf(err); status != statusOf(refusal) || status != 200 && status != 422 || !reflect.DeepEqual(done.Items, foretold.Items) || changed != (len(done.Items) > 0) {
		h.Fatalf("%+v: the dry run gave %+v (%v), and the change %+v (%v); anything changed: %t", change, foretold, refusal, done, err, changed)
	}
	return changed
}

func TestAfterAnyChangesABackupRestoresAStateThatTheClusterHad(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, c := newOffice(t), changer{rand.New(rand.NewPCG(seed, 0))}
			var effects []bool
			for range 3 {
				for range 40 {
					effects = append(effects, h.compareDryRun(c.change()))
					h.greet(c.tenant(), c.extension(), 1)
					_, _ = h.text(h.client, "PUT", "/v1/tenants/"+c.tenant()+"/agents/"+c.extension(), oneOf(c, `{"status":"out"}`, `{"status":"in"}`)) // Most are no agents.
				}
				saved, fresh := h.backUp(true), newEmptyHarness(t).upgraded()
				for range 2 {
					if nettest.Must(t, fresh.restore(saved)); fresh.holdings() != h.holdings() {
						t.Fatalf("backed up\n%s\nand restored\n%s", h.holdings(), fresh.holdings())
					}
				}
			}
			if accepted := len(slices.DeleteFunc(effects, func(changed bool) bool { return !changed })); accepted < 15 {
				t.Errorf("only %d changes did anything", accepted)
			}
		})
	}
}

// The provisioning is read at one moment, and the notes after it.
func TestABackupDuringChangesHasOneProvisioningAndEveryNoteThatStayed(t *testing.T) {
	parts := func(h *harness) []string { return strings.Split(h.holdings(), "\n"+notes.TenantPrefix) }
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, c := newOffice(t), changer{rand.New(rand.NewPCG(seed, 1))}
			var states [][]string
			change := func() {
				_, _ = h.client.Change(h.Context(), c.change()) // Many are refused.
				states = append(states, parts(h))
				h.greet(c.tenant(), c.extension(), 1)
				states = append(states, parts(h))
			}
			for range 30 {
				change()
			}
			states = states[len(states)-1:]
			path, saved := filepath.Join(t.TempDir(), "backup"), make(chan error, 1)
			go func() {
				_, err := backup.Save(t.Context(), h.client, backup.File{Path: path}, true, nil)
				saved <- err
			}()
			for len(saved) == 0 {
				change()
			}
			fresh := newEmptyHarness(t).upgraded()
			nettest.Must(t, errors.Join(<-saved, fresh.restore(path)))
			restored := parts(fresh)
			for _, part := range restored {
				if !slices.ContainsFunc(states, func(state []string) bool { return slices.Contains(state, part) }) {
					t.Errorf("the cluster never had %s", part)
				}
			}
			for _, part := range states[0] {
				if !slices.Contains(restored, part) && !slices.ContainsFunc(states, func(state []string) bool { return !slices.Contains(state, part) }) {
					t.Errorf("the backup lacks %s", part)
				}
			}
		})
	}
}
