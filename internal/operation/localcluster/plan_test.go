package localcluster

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"stayline/internal/base/config"
)

func TestPlansSurviveTheFolder(t *testing.T) {
	for want, options := range map[string]Options{
		"s1* s2* s3*":             {},
		"m1* m2* s1*":             {Servers: 1},
		"s1* s2* s3* s4* s5* s6":  {Servers: 6, Members: 5, AddressesPerServer: 4},
		"m1* m2* m3* s1 s2 s3 s4": {Servers: 4, Separate: true, Mode: config.ModeFixed, Net: netip.MustParsePrefix("127.5.0.0/16")},
	} {
		nodes, err := Plan(options)
		if err != nil {
			t.Fatal(err)
		}
		dir := t.TempDir()
		if _, err := Open(dir); !errors.Is(err, ErrNoCluster) {
			t.Errorf("an empty folder: %v", err)
		}
		cluster, err := Create(dir, nodes)
		if err != nil {
			t.Fatal(err)
		}
		var names []string
		for _, node := range cluster.Nodes {
			names = append(names, string(node.Name)+map[bool]string{true: "*"}[node.Member])
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("planned %s, want %s (members starred)", got, want)
		}
		again, err := Plan(cluster.Options())
		if err != nil || fmt.Sprint(again[len(again)-1].Addresses, again[0].Members) != fmt.Sprint(nodes[len(nodes)-1].Addresses, nodes[0].Members) {
			t.Errorf("%s came back as %+v, %v", want, cluster.Options(), err)
		}
		if _, err := Create(dir, nodes); err == nil {
			t.Error("a second cluster replaced the first")
		}
	}
}

func TestNoSiteHasAMajorityOfTheMembersOrAllOfTheServers(t *testing.T) {
	for _, o := range []Options{
		{Sites: 2}, {Sites: 2, Separate: true}, {Sites: 2, Members: 3}, {Sites: 2, Servers: 2}, {Sites: 2, Servers: 3}, {Sites: 2, Servers: 9},
		{Sites: 3}, {Sites: 3, Members: 5}, {Sites: 3, Members: 5, Separate: true},
	} {
		nodes, err := Plan(o)
		if err != nil {
			t.Fatal(err)
		}
		members := map[string]int{}
		for _, node := range nodes[:len(nodes[0].Members)] {
			if members[node.Site]++; 2*members[node.Site] > len(node.Members) {
				t.Errorf("with %+v, %q has a majority", o, node.Site)
			}
		}
		if sites := (&Cluster{Nodes: nodes}).Options().Sites; sites != o.Sites || nodes[len(nodes)-1].Site == nodes[len(nodes)-2].Site {
			t.Errorf("with %+v, the servers are in %d sites", o, sites)
		}
	}
}
