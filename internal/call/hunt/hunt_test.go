package hunt

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

// office rings every phone that is looked up and every host that is dialled.
type office struct {
	Tree
	World
	ringing map[int]string
}

func (o *office) TakenUntil() time.Time              { return o.Now }
func (o *office) Ringing(branch int) bool            { return o.ringing[branch] != "" }
func (o *office) Overdue(int) bool                   { return false }
func (o *office) Rang(int) bool                      { return false }
func (o *office) Lingering(int) bool                 { return false }
func (o *office) Responded(int) bool                 { return false }
func (o *office) Dial(branch int, a Attempt)         { o.ringing[branch] = a.Trunk }
func (o *office) AllFlows(string) ([]sip.Flow, bool) { return []sip.Flow{{}}, false }
func (o *office) Cancel(branch int)                  { delete(o.ringing, branch) }
func (o *office) Look(routing.Target)                {}
func (o *office) Flows(string, bool) []sip.Flow      { return []sip.Flow{{}} }
func (o *office) Reached(*routing.Target)            {}

func call(t *testing.T, number string) *office {
	t.Helper()
	file := directory.File{
		Tenants: []directory.Tenant{{
			Name: "acme", Domain: "acme.test", CallerID: "+13125550100",
			Phones: []directory.Phone{
				{Extension: "100", Password: "a-long-secret"}, {Extension: "101", Password: "a-long-secret"},
				{Extension: "102", Password: "a-long-secret", Forward: &directory.Forward{Busy: "100"}},
			},
			Groups: []directory.Group{
				{Extension: "200", Members: []directory.Destination{"100", "101"}},
				{Extension: "201", Members: []directory.Destination{"100", "101"}, InOrder: true, RingSeconds: 5},
			},
		}},
		Trunks: []directory.Trunk{{Name: "first", Host: "198.51.100.1"}, {Name: "second", Host: "198.51.100.2"}},
		Routes: []directory.Route{{Prefix: "+1", Trunks: []string{"first", "second"}}},
	}
	acme, mobiles := &file.Tenants[0], directory.Group{Extension: "202", NoAnswer: "100"}
	for i := range maxBranches / 2 {
		extension := fmt.Sprint(300 + i)
		acme.Phones = append(acme.Phones, directory.Phone{Extension: extension, Forward: &directory.Forward{Always: directory.Destination("+12125550" + extension)}})
		mobiles.Members = append(mobiles.Members, directory.Destination(extension))
	}
	acme.Groups = append(acme.Groups, mobiles)
	dir, err := directory.Build(file)
	if err != nil {
		t.Fatal(err)
	}
	o := &office{ringing: map[int]string{}}
	o.World = World{Now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), Directory: dir, Legs: o}
	o.Start(o.World, routing.Dial(dir, "acme", number))
	return o
}

func (o *office) expect(t *testing.T, want ...string) {
	t.Helper()
	o.Advance(o.World)
	var got []string
	for i, b := range o.Branches {
		if b.Looking {
			b.Found()
			o.ringing[i] = b.Target.Name
		}
		if o.Ringing(i) {
			got = append(got, o.ringing[i])
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%v ring, not %v", got, want)
	}
}

func (o *office) refuse(status int) {
	for branch := range o.ringing {
		o.Branches[branch].Fail(routing.FromStatus(status), routing.FailsOver(status))
	}
	clear(o.ringing)
}

func TestGroupRingsAllAndFailsWithThem(t *testing.T) {
	o := call(t, "200")
	o.expect(t, "100", "101")
	o.refuse(486)
	if failure, over := o.Advance(o.World); !over || failure.Status != 486 {
		t.Error(failure, over)
	}
}

func TestGroupInOrderMovesOnAfterItsRingingTime(t *testing.T) {
	o := call(t, "201")
	o.expect(t, "100")
	o.Now = o.Now.Add(5 * time.Second)
	o.expect(t, "101")
}

func TestBusyPhoneIsForwarded(t *testing.T) {
	o := call(t, "102")
	o.expect(t, "102")
	o.refuse(486)
	o.expect(t, "100")
}

func TestNextTrunkIsTriedOnlyAfterAFailureOfTheCarrier(t *testing.T) {
	for status, next := range map[int][]string{503: {"second"}, 486: nil} {
		o := call(t, "+12125550199")
		o.expect(t, "first")
		o.refuse(status)
		o.expect(t, next...)
	}
}

func TestGroupThatFillsTheSearchStillHasItsForward(t *testing.T) {
	o := call(t, "202")
	o.expect(t, slices.Repeat([]string{"first"}, maxBranches/2-1)...)
	o.Now = o.Now.Add(time.Minute)
	o.expect(t, "100")
}
