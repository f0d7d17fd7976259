package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin"
	"stayline/internal/operation/admin/api"
)

const (
	nameTaken trouble.Kind = "name_taken"
	// namesakePatience is how long a server of the same name may take to show that it runs.
	namesakePatience = 2 * time.Second
)

// mistake is a setting that the cluster contradicts. A restart does not mend it.
type mistake struct{ error }

func (mistake) BadInput() bool { return true }

func (n *node) self() cluster.Member {
	return cluster.Member{Name: n.cfg.Name, Endpoint: n.cfg.Endpoint}
}

// checkListing refuses a name or an endpoint that the list of members gives to another.
func (n *node) checkListing(members cluster.Members) error {
	if listed, renamed := members.Renamed(n.self()); renamed && n.cfg.Member {
		return fmt.Errorf("name: the member at %v is called %s, not %s; write that name again, or first run `stayline members remove %[2]s`", n.cfg.Endpoint, listed, n.cfg.Name)
	}
	if there, taken := members.Elsewhere(n.self()); taken {
		return mistake{fmt.Errorf("name: %s is the member at %v; give this machine another name or, if it replaces that one, first run `stayline members remove %[1]s`", n.cfg.Name, there)}
	}
	return nil
}

// mayJoin reports whether the server may fence whatever has its name in a view. A namesake that runs keeps the name.
// One that is silent loses it to a process that has not had it yet, which is how a dead server is replaced.
func (n *node) mayJoin(ctx context.Context, view *cluster.View) (bool, error) {
	other, taken := view.Namesake(n.self())
	if !taken || slices.Contains(view.Members.List, n.self()) {
		return true, nil
	}
	if n.answersAs(ctx, other) {
		return false, mistake{fmt.Errorf("name: the server %s runs at %v; give this machine another name or, if it replaces that one, stop that first", other.Name, other.Endpoint)}
	}
	if n.joined {
		trouble.Node.Raise(nameTaken, fmt.Sprintf("the server at %v has taken this one's name, so it serves nothing; give one of the two another", other.Endpoint))
	}
	return !n.joined, nil
}

func (n *node) answersAs(ctx context.Context, server cluster.Server) bool {
	client, err := admin.NodeClient(n.cfg, n.secret)
	if err != nil {
		return false
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, namesakePatience)
	defer cancel()
	self, err := api.Fetch[api.Self](ctx, client.At(server.Endpoint.For(ident.Admin).String()), api.Request{Path: "/v1/self"})
	return err == nil && self.Name == server.Name
}
