package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store/member"
)

// Members changes the store's members.
type Members interface {
	List(ctx context.Context) ([]member.State, error)
	Retire(ctx context.Context, name ident.NodeName) error
	Readmit(ctx context.Context, name ident.NodeName) error
	// Patiently bounds a read that shows whether there is a majority.
	Patiently(ctx context.Context, least time.Duration) (context.Context, context.CancelFunc)
}

// membersAPI changes the store's members.
type membersAPI struct {
	Members Members
	peers   *peers
}

func (s *membersAPI) listMembers(ctx context.Context, _ *none) (api.Page[api.Member], error) {
	states, err := s.Members.List(ctx)
	page := api.Page[api.Member]{Items: make([]api.Member, len(states))}
	for i, state := range states {
		page.Items[i] = api.Member{Name: state.Name, Endpoint: state.Endpoint.String(), Role: string(state.Role), LeadsLedger: state.LeadsLedger, LacksRecords: state.LacksRecords}
	}
	return page, err
}

func (s *membersAPI) admitMember(ctx context.Context, in *named) (*none, error) {
	return nil, s.Members.Readmit(ctx, ident.NodeName(in.Name))
}

// retireMember also stops expecting a server back that does not answer, whether or not it is a member.
func (s *membersAPI) retireMember(ctx context.Context, in *named) (*none, error) {
	name := ident.NodeName(in.Name)
	view, err := s.peers.freshView(ctx)
	if err != nil {
		return nil, err
	}
	nodes := roster(view)
	at := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == name })
	dead := view.Gone(name) || at >= 0 && nodes[at].Server && !s.answers(ctx, nodes[at])
	if !dead || at >= 0 && nodes[at].Member {
		err = s.Members.Retire(ctx, name)
	}
	switch {
	case errors.Is(err, member.ErrRefused):
		err = refuse(http.StatusConflict, "%v", err)
	case err == nil && dead:
		_, err = s.peers.Store.Do(ctx, cluster.MarkGone(name))
	}
	return nil, err
}

func (s *membersAPI) answers(ctx context.Context, node api.Node) bool {
	_, answers := s.peers.describe(ctx, node)
	return answers
}
