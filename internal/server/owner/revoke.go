package owner

import (
	"slices"

	"stayline/internal/call"
)

// revoke drops a step that has not been carried out, if a message that waits behind it takes it back. That message is then
// the call's next, and its save replaces the step's. A step that has been undone during its save is saved over at once.
// It reports whether it did either.
func (o *Owner) revoke(st step) bool {
	c := st.call
	if sends, undone := c.machine.Undone(); undone {
		earlier := st.effects.Send[:len(st.effects.Send)-sends] // Of steps that shared the save.
		o.reinstall(c, func(*anchor) bool { return true })
		o.save(c.outcome(call.Effects{Save: true, Send: earlier, Requests: st.effects.Requests}, o.View.Level))
		return true
	}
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
