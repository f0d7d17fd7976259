package owner

import (
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/sip/lamps"
)

// Office is what a tenant sees of its calls from outside them. No method blocks, and each calls done from any goroutine.
type Office interface {
	Show(lamps.Call)
	FindRinging(wanted lamps.Search, done func(ident.CallID))
	// Alert calls done once the tenant's webhook has taken it.
	Alert(alert call.Alert, done func())
}

// show tells the lamps if the call's phones have changed.
func (o *Owner) show(c *hosted, dialogs []lamps.Dialog) {
	if !slices.Equal(dialogs, c.shown.Dialogs) {
		c.shown.ID, c.shown.Epoch, c.shown.Dialogs = c.id, c.epoch, dialogs
		o.Office.Show(c.shown)
	}
}

// stopShowing is for a call that this server gives up before its end.
func (o *Owner) stopShowing(c *hosted) {
	if len(c.shown.Dialogs) > 0 {
		o.Office.Show(lamps.Call{ID: c.id, Epoch: c.shown.Epoch, Left: true})
	}
}

func (o *Owner) askOffice(effects call.Effects, later func(call.Event)) {
	if wanted := effects.FindRinging; wanted != nil {
		o.Office.FindRinging(*wanted, func(id ident.CallID) { later(call.FoundRinging{Call: id}) })
	}
	if effects.Alert != nil {
		o.Office.Alert(*effects.Alert, func() { later(call.Alerted{}) })
	}
}
