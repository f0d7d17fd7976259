package admin

import (
	"context"
	"strings"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

const mailboxKind = "mailbox"

var targetKinds = []directory.Kind{directory.KindPhone, directory.KindGroup, directory.KindMenu, directory.KindQueue, directory.KindRoom}

type destinationsInput struct {
	Tenant string   `path:"tenant"`
	Search search   `query:"q" doc:"Part of the destination or of its name."`
	Only   []string `query:"only" maxItems:"200" doc:"Describe these destinations, in place of a search."`
	Each   int      `query:"each" default:"8" minimum:"1" maximum:"100" doc:"How many of each kind a search gives."`
}

func (s *provisioningAPI) listDestinations(ctx context.Context, in *destinationsInput) (api.Page[api.Target], error) {
	page := api.Page[api.Target]{Items: []api.Target{}}
	snapshot, err := s.ofTenant(ctx, in.Tenant)
	if err != nil {
		return page, err
	}
	for _, to := range in.Only {
		if target, exists := targetAt(snapshot, in.Tenant, directory.Destination(to)); exists {
			page.Items = append(page.Items, target)
		}
	}
	if len(in.Only) == 0 {
		page.Items = append(page.Items, in.search(snapshot)...)
	}
	return page, nil
}

func targetAt(snapshot *directory.Snapshot, tenant string, to directory.Destination) (api.Target, bool) {
	extension, isMailbox := to.Mailbox()
	ref, exists := snapshot.Named(tenant, extension)
	target := api.Target{Destination: to, Kind: ref.Kind.String(), Name: snapshot.Title(ref)}
	if isMailbox {
		target.Kind = mailboxKind
		_, exists = snapshot.Mailbox(tenant, extension)
	}
	return target, exists && ref.Kind != directory.KindParking
}

// inTarget also takes a kind before the extension, as in "mailbox 200".
func (q search) inTarget(target api.Target) bool {
	rest, hasKind := strings.CutPrefix(strings.TrimPrefix(strings.ToLower(string(q)), "ring "), target.Kind)
	return q.in(string(target.Destination), target.Name) || hasKind && search(strings.TrimSpace(rest)).in(string(target.Destination))
}

// search puts an exact match first, so that longer extensions never crowd it out, and mailboxes last.
// Nor do longer names crowd out an exact one.
func (in *destinationsInput) search(snapshot *directory.Snapshot) (found []api.Target) {
	exact, exists := targetAt(snapshot, in.Tenant, directory.Destination(in.Search))
	if exists {
		found = append(found, exact)
	}
	var mailboxes []api.Target
	for _, kind := range targetKinds {
		room := in.Each
		for ref := range snapshot.Refs(kind, in.Tenant, "") {
			if room <= 0 && len(mailboxes) == in.Each && in.Search == "" {
				break
			}
			target := api.Target{Destination: directory.Destination(ref.Name), Kind: kind.String(), Name: snapshot.Title(ref)}
			named := room > -in.Each && in.Search != "" && strings.EqualFold(target.Name, string(in.Search))
			if (room > 0 || named) && target != exact && in.Search.inTarget(target) {
				found, room = append(found, target), room-1
			}
			target.Destination, target.Kind = directory.MailboxOf(ref.Name), mailboxKind
			if len(mailboxes) < in.Each && target != exact && in.Search.inTarget(target) {
				if _, has := snapshot.Mailbox(in.Tenant, ref.Name); has {
					mailboxes = append(mailboxes, target)
				}
			}
		}
	}
	return append(found, mailboxes...)
}
