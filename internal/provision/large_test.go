package provision

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"stayline/internal/provision/directory"
	"stayline/internal/store/memory"
)

func TestManyOfTheLargestThingsAreStoredInOneChange(t *testing.T) {
	tenant := directory.Tenant{Name: "acme", Domain: "acme.test"}
	supervisor := &directory.Supervisor{Agents: slices.Repeat([]string{strings.Repeat("1", 250)}, 4000)}
	for i := range 6 {
		tenant.Phones = append(tenant.Phones, directory.Phone{Extension: fmt.Sprint(100 + i), Password: "hush", Supervisor: supervisor})
	}
	client := memory.New()
	apply(t, follow(t, client, nil), directory.Change{File: directory.File{Tenants: []directory.Tenant{tenant}}})
	if stored := count(follow(t, client, nil).Current(), "acme"); stored != len(tenant.Phones) {
		t.Errorf("another node has %d phones", stored)
	}
}
