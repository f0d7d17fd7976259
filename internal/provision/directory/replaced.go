package directory

import (
	"cmp"
	"iter"
	"strings"
)

// soundUse is a field of a tenant, menu or queue that names a sound.
type soundUse struct {
	by           Ref
	field, sound string
}

func soundUses(by Ref, thing any) (uses []soundUse) {
	switch thing := thing.(type) {
	case Tenant:
		thing.WithSounds(func(path, sound string) string {
			field, _, _ := strings.Cut(path, ".")
			uses = append(uses, soundUse{by, field, sound})
			return sound
		})
	case Menu:
		uses = append(uses, soundUse{by, "greeting", thing.Greeting})
	case Queue:
		uses = append(uses, soundUse{by, "music", thing.Music})
	}
	return uses
}

// replacedUses yields whatever will play other audio under the same name.
func (e *edit) replacedUses(next *Snapshot) iter.Seq[soundUse] {
	return func(yield func(soundUse) bool) {
		if len(e.replaced) == 0 {
			return
		}
		for _, kind := range []Kind{KindTenant, KindMenu, KindQueue} {
			for ref, thing := range next.things(kind, "") {
				for _, use := range soundUses(ref, thing) {
					if _, replaced := e.replaced[use.sound]; replaced && !yield(use) {
						return
					}
				}
			}
		}
	}
}

// checkReplacedSounds lets a file replace a sound only if it names it for every tenant that plays it.
func (e *edit) checkReplacedSounds(next *Snapshot, file File) {
	meant := map[[2]string]bool{}
	for _, tenant := range file.Tenants {
		for _, sound := range tenant.Sounds() {
			meant[[2]string{tenant.Name, sound}] = true
		}
	}
	for use := range e.replacedUses(next) {
		if owner, given := cmp.Or(use.by.Tenant, use.by.Name), e.replaced[use.sound]; !meant[[2]string{owner, use.sound}] {
			e.fail(given.at, given.field, "%s plays another sound called %q; give this one another name", use.by, use.sound)
		}
	}
}
