package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"

	jsonpatch "github.com/evanphx/json-patch/v5"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// mergePatch is the body of a PATCH (RFC 7396): the fields to change, with null for those to clear.
type mergePatch map[string]any

// normal returns the patch with its fields in lower case, since they are decoded in any, and those that it clears.
func (p mergePatch) normal() (lower mergePatch, cleared []string) {
	lower = mergePatch{}
	for field, value := range p {
		if lower[strings.ToLower(field)] = value; value == nil {
			cleared = append(cleared, strings.ToLower(field))
		}
	}
	return lower, cleared
}

var errChangedMeanwhile = errors.New("the thing was changed meanwhile")

// patch starts again if another change reaches the thing first, so that neither is lost.
func (c collection[T]) patch(ctx context.Context, ref directory.Ref, given mergePatch) (api.Changed, error) {
	patch, cleared := given.normal()
	for {
		before, err := c.get(ctx, ref)
		if err != nil {
			return api.Changed{}, err
		}
		after, err := merge(before, patch)
		if err != nil {
			return api.Changed{}, refuse(http.StatusUnprocessableEntity, "nothing was changed: %v", err)
		}
		changed, err := c.put(ctx, ref, after, cleared, func(snapshot *directory.Snapshot) error {
			if now, _ := snapshot.Get(ref); !reflect.DeepEqual(now, before) {
				return errChangedMeanwhile
			}
			return nil
		})
		if !errors.Is(err, errChangedMeanwhile) {
			return changed, err
		}
	}
}

func merge[T any](before T, patch mergePatch) (after T, err error) {
	document, documentErr := json.Marshal(before)
	changes, changesErr := json.Marshal(patch)
	// The patch is checked by itself too, since merging hides a misspelt field that is set to null.
	if err := errors.Join(documentErr, changesErr, decodeStrictly(changes, new(T))); err != nil {
		return after, err
	}
	if document, err = jsonpatch.MergePatch(document, changes); err != nil {
		return after, err
	}
	return after, decodeStrictly(document, &after)
}
