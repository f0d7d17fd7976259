package owner

import (
	"slices"

	"stayline/internal/call"
)

// revoke drops a step that has not been carried out, if a message that waits behind it takes it back. That message is then
// the call's next, and its save replaces the step's. It reports whether it did so.
func (o *Owner) revoke(st step) bool {
	c := st.call
	if st.effects.Txn != nil || st.effects.Record != nil || st.effects.Done {
		return false
	}
	for i, event := range c.queue {
		if message, received := event.(call.Received); received && c.machine.Revoke(message) {
			c.queue, c.busy = slices.Insert(slices.Delete(c.queue, i, i+1), 0, event), false
			o.reinstall(c, func(*anchor) bool { return true }) // The standbys have dropped their copies.
			o.ask(c, call.Effects{Requests: st.effects.Requests})
			return true
		}
	}
	return false
}
