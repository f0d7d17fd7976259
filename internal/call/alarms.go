package call

import (
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

// A call has one alarm for each tenant and caller that has tried an emergency number in it.

func (c *call) alarms() []*alarm {
	if c.Alarm == nil {
		return nil
	}
	return append([]*alarm{c.Alarm}, c.LaterAlarms...)
}

func (c *call) setAlarms(all []*alarm) {
	if c.Alarm, c.LaterAlarms = nil, nil; len(all) > 0 {
		c.Alarm, c.LaterAlarms = all[0], append(c.LaterAlarms, all[1:]...)
	}
}

// raise adds an alarm, which may be nil. It replaces one for the same caller that an earlier hunt has left unfinished.
func (c *call) raise(next *alarm) {
	if next == nil {
		return
	}
	all := c.alarms()
	switch i := slices.IndexFunc(all, func(a *alarm) bool {
		return a.Alert.Tenant == next.Alert.Tenant && a.Alert.Extension == next.Alert.Extension
	}); {
	case i < 0:
		all = append(all, next)
	case all[i].Alert.At.Before(c.Hunt.Since):
		all[i] = next
	}
	c.setAlarms(all)
}

func (c *call) eachAlarm(f func(*alarm)) {
	for _, a := range c.alarms() {
		f(a)
	}
}

func (c *call) alarmsDeadline() (next time.Time) {
	c.eachAlarm(func(a *alarm) { next = txn.Earliest(next, a.deadline()) })
	return next
}

func (c *call) alerted(taken Alert) {
	c.eachAlarm(func(a *alarm) {
		if a.Alert.Tenant == taken.Tenant && a.Alert.At.Equal(taken.At) {
			a.alerted()
		}
	})
}

func (s *step) prolongAlarms() { s.eachAlarm(func(a *alarm) { a.prolong(s.Now) }) }

func (s *step) settleAlarms() {
	s.setAlarms(slices.DeleteFunc(s.alarms(), func(a *alarm) bool { return a.settle(s) }))
}
