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
	refusal, refused := errors.AsType[level.Refusal](level.Check(l, c))
	if !refused {
		return nil
	}
	return Problems{{Path: refusal.What, Message: l.Require(refusal.Needs, "this setting").Error()}}
}
