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
	refusal, refused := errors.AsType[level.Refusal](level.Check(l, c))
	if !refused {
		return nil
	}
	return Problems{{Path: refusal.What, Message: l.Require(refusal.Needs, "this setting").Error()}}
}
