package directory

import (
	"errors"

	"stayline/internal/base/level"
)

// Fits returns Problems if the change has anything that a cluster at the level cannot store yet.
func (c Change) Fits(l level.Level) error {
	refusal, refused := errors.AsType[level.Refusal](level.Check(l, c))
	if !refused {
		return nil
	}
	return Problems{{Path: refusal.What, Message: l.Require(refusal.Needs, "this setting").Error()}}
}
