package owner

import (
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/server/callstore"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/txn"
)

// InvitedAlone reports whether no other server can have had a new call's INVITE. The lease on the address then
// settles what the store would: that the call has no other owner.
func (o *Owner) InvitedAlone(id ident.CallID) bool {
	c := o.calls[id]
	if c == nil || c.invite == nil || c.invite.Passed > 0 || !o.Addresses.Holds(c.invite.Flow.Local.Addr()) {
		return false
	}
	inherited := o.Addresses.InheritedAt(c.invite.Flow.Local.Addr())
	return c.invite.At.Sub(inherited) > txn.Timeout || auth.ChallengedAt(c.request, o.Self).After(inherited)
}

// Stored gives a call the results of a write for which it has not waited.
func (o *Owner) Stored(write callstore.Write, saved callstore.Saved) {
	if c := o.calls[write.Owned.ID]; c != nil {
		c.queue = slices.Concat(c.queue, results(write.Txn, saved))
		o.run(c)
	}
}

// NotStored follows the ledger's refusal of such a write, or of a lost server's call. It gives up a call that rests on one.
func (o *Owner) NotStored(id ident.CallID, err error) {
	if c := o.calls[id]; c != nil && c.stored == callstore.Spooled {
		o.refused(c, err)
	}
	o.lookForOrphan(id)
}
