package directory

import (
	"errors"
	"fmt"

	"stayline/internal/base/level"
)

// Fits returns Problems if the change has anything that a cluster at the level cannot store yet.
func (c Change) Fits(l level.Level) error {
	for i, route := range c.File.Routes {
		if err := l.Require(level.One, "a route for short numbers"); err != nil && routePrefix.fits(route.Prefix) && !numberPrefix.fits(route.Prefix) {
			return Problems{{Path: fmt.Sprintf("file.routes.%d.prefix", i), Message: err.Error()}}
		}
	}
	if err := l.Require(level.Two, "IPv6"); err != nil && c.File.firstIPv6() != "" {
		return Problems{{Path: c.File.firstIPv6(), Message: err.Error()}}
	}
	if err := l.Require(level.Four, "max_calls: 0"); err != nil && c.File.firstWithoutLines() != "" { // An earlier build reads it as the default.
		return Problems{{Path: c.File.firstWithoutLines(), Message: err.Error()}}
	}
	refusal, refused := errors.AsType[level.Refusal](level.Check(l, c))
	if !refused {
		return nil
	}
	return Problems{{Path: refusal.What, Message: l.Require(refusal.Needs, "this setting").Error()}}
}

// Admits returns Problems if the change leads to a code that a cluster at the level does not know yet.
func (s *Snapshot) Admits(c Change, l level.Level) error {
	refusal := l.Require(level.Two, "a mailbox's code as a destination")
	if refusal == nil {
		return nil
	}
	given, uses := map[Ref]bool{}, []reference{}
	note := func(at place, ref Ref, thing any) {
		given[Ref{KindPhone, ref.Tenant, ref.Name}] = true
		for _, target := range s.needsOf(ref.Tenant, thing) {
			if target.isMailboxCode() && !s.has(target) {
				uses = append(uses, reference{at: at, target: target})
			}
		}
	}
	c.File.each(func(t item) { note(t.at, t.ref, t.value) })
	for i, row := range c.Phones {
		note(place{phonesField, i}, Ref{KindPhone, row.Tenant, row.Extension}, Phone{Forward: row.Forward})
	}
	for i, row := range c.Numbers {
		note(place{numbersField, i}, Ref{}, row)
	}
	for _, use := range uses {
		if !given[use.target] && !c.Restored {
			return Problems{{Path: use.at.path(""), Message: refusal.Error()}}
		}
	}
	return nil
}

func (r Ref) isMailboxCode() bool {
	return r.Kind == KindPhone && (r.Name == OwnMailboxCode || r.Name == AnyMailboxCode)
}
