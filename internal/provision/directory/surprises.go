package directory

import (
	"fmt"
	"slices"
	"strings"
)

// surprises returns what a change does that its author may have overlooked.
func (e *edit) surprises(next *Snapshot) (warnings Remarks) {
	var found [][2]string
	for key, value := range e.writes {
		if value == nil || kindNames[Kind(key[0])] == "" {
			continue
		}
		ref := refOf(key)
		if text := e.surprise(next, ref); text != "" {
			found = append(found, [2]string{text, ref.String()})
		}
	}
	slices.SortFunc(found, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	for _, one := range found {
		if warnings.Add(one[0], one[1]); len(warnings) > maxRemarked {
			break
		}
	}
	return warnings
}

func (e *edit) surprise(next *Snapshot, ref Ref) string {
	if ref.Kind == KindNumber {
		if from := e.base.Owner(ref); from != "" && from != next.Owner(ref) {
			return fmt.Sprintf("this moves from tenant %s to tenant %s", from, next.Owner(ref))
		}
	}
	switch {
	case !slices.Contains(extensionKinds, ref.Kind) || e.base.holds(ref):
	case ref.Name == americanEmergency && next.countryCode(ref.Tenant) == northAmerica:
		return "whoever dials " + americanEmergency + " in an emergency reaches this extension instead"
	case strings.HasPrefix(ref.Name, "*"):
		return "an extension that begins with a star replaces any feature code with the same digits"
	}
	return ""
}
