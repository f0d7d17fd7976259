package owner

import (
	"slices"

	"stayline/internal/sip/lamps"
)

// show tells the lamps if the call's phones have changed.
func (o *Owner) show(c *hosted, dialogs []lamps.Dialog) {
	if !slices.Equal(dialogs, c.shown.Dialogs) {
		c.shown.ID, c.shown.Epoch, c.shown.Dialogs = c.id, c.epoch, dialogs
		o.Show(c.shown)
	}
}

// stopShowing is for a call that this server gives up before its end.
func (o *Owner) stopShowing(c *hosted) {
	if len(c.shown.Dialogs) > 0 {
		o.Show(lamps.Call{ID: c.id, Epoch: c.shown.Epoch, Left: true})
	}
}
