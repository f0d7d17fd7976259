package owner

import (
	"stayline/internal/call"
	"stayline/internal/server/callstore"
)

// saveInBackground stores what a call has learnt, while the call goes on. A step that needs a save meanwhile supersedes this
// one (journal/bugs/slow-disks-miss-a-reinvite.md).
func (o *Owner) saveInBackground(c *hosted) {
	st := c.outcome(call.Effects{Save: true}, o.View.Level)
	if o.halt(st) {
		return
	}
	write := o.beginSave(st)
	c.background = &st
	o.Store.Save([]callstore.Write{write}, func(saves []callstore.Saved, err error) {
		switch {
		case !o.runs(c):
		case c.background != &st:
			if err == nil {
				c.stored = saves[0].Version
			}
		case err != nil:
			o.lookForOrphan(c.id)
			o.refused(c, err)
		default:
			c.background = nil
			o.committed(st, saves[0])
			o.followBackgroundSave(c)
		}
	})
}

func (o *Owner) followBackgroundSave(c *hosted) {
	if c.busy {
		return
	}
	if anchors := c.machine.Anchors(); !c.broken {
		o.syncAnchors(c, anchors) // Their holders learn that they are saved.
	}
	if !c.saveDue && !c.saveSoon.Running() { // Otherwise it has learnt more since.
		o.noteSaved(c)
	}
	o.run(c)
}

// supersede returns the Behind of the call's next write.
func (c *hosted) supersede() *callstore.Version {
	if c.background == nil {
		return nil
	}
	c.background = nil
	return &c.stored
}
