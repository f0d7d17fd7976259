package backup

import (
	"fmt"

	"stayline/internal/provision/directory"
)

// changer changes a cluster's provisioning, or says what that would do.
type changer func(change directory.Change, dryRun bool) (directory.Diff, error)

// loadParts refuses a cluster that has anything but what an interrupted load of the same parts has left.
func loadParts(parts []directory.File, present directory.File, change changer) error {
	others, err := countOthers(parts, present, change)
	if err != nil {
		return err
	}
	if others > 0 {
		return fmt.Errorf("nothing was restored: the cluster is not empty, and %d of its things would be changed or deleted", others)
	}
	for i, part := range parts {
		if _, err := change(directory.Change{File: part, Restored: true, Unfinished: i+1 < len(parts)}, false); err != nil {
			return err
		}
	}
	return nil
}

// countOthers counts the things of a cluster that the parts lack or, if there are none, that they would change.
func countOthers(parts []directory.File, present directory.File, change changer) (others int, _ error) {
	lacking := map[directory.Ref]bool{}
	for ref := range present.Refs() {
		lacking[ref] = true
	}
	if len(lacking) == 0 {
		return 0, nil
	}
	for _, part := range parts {
		for ref := range part.Refs() {
			delete(lacking, ref)
		}
	}
	if len(lacking) > 0 {
		return len(lacking), nil
	}
	for _, part := range parts {
		planned, err := change(directory.Change{File: part, MoveNumbers: true, Restored: true, Unfinished: true}, true)
		if err != nil {
			return 0, err
		}
		others += planned.Updated
	}
	return others, nil
}
