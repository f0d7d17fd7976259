package admin

import (
	"context"
	"errors"
	"net/http"

	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store/member"
)

// Members changes the store's members.
type Members interface {
	List(ctx context.Context) ([]member.State, error)
	Retire(ctx context.Context, name ident.NodeName) error
	Readmit(ctx context.Context, name ident.NodeName) error
}

// membersAPI changes the store's members.
type membersAPI struct {
	Members Members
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

func (s *membersAPI) retireMember(ctx context.Context, in *named) (*none, error) {
	err := s.Members.Retire(ctx, ident.NodeName(in.Name))
	if errors.Is(err, member.ErrRefused) {
		err = refuse(http.StatusConflict, "%v", err)
	}
	return nil, err
}
