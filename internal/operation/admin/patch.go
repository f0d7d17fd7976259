package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"

	jsonpatch "github.com/evanphx/json-patch/v5"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// mergePatch is the body of a PATCH (RFC 7396): the fields to change, with null for those to clear.
type mergePatch map[string]any

// maxPatchFields bounds each object of a patch, since merging takes the square of its fields.
const maxPatchFields = 1000

// namedByUsers are the fields whose own keys are names, and keep their case.
var namedByUsers = []string{"headers", "weights"}

// lower returns the patch with its fields in lower case at every depth, since they are decoded in any case but merged in one.
func (p mergePatch) lower() (lower mergePatch, err error) {
	if len(p) > maxPatchFields {
		return nil, fmt.Errorf("an object has more than %d fields", maxPatchFields)
	}
	lower = mergePatch{}
	for field, value := range p {
		field = strings.ToLower(strings.ToUpper(field)) // The decoder folds as Unicode does, where "ſ" is an "s".
		if _, twice := lower[field]; twice {
			return nil, fmt.Errorf("%s is given twice", field)
		}
		if inner, nested := value.(map[string]any); nested && !slices.Contains(namedByUsers, field) {
			if value, err = mergePatch(inner).lower(); err != nil {
				return nil, err
			}
		}
		if names, nested := value.(map[string]any); nested && len(names) > maxPatchFields {
			return nil, fmt.Errorf("an object has more than %d fields", maxPatchFields)
		}
		lower[field] = value
	}
	return lower, nil
}

// setTo lists the fields, at every depth, to which the patch gives a text or nil.
func (p mergePatch) setTo(wanted any) (fields []string) {
	for field, value := range p {
		if value == wanted {
			fields = append(fields, field)
		} else if inner, nested := value.(mergePatch); nested {
			for _, within := range inner.setTo(wanted) {
				fields = append(fields, field+"."+within)
			}
		}
	}
	return fields
}

// tenantsOwnSettings are the fields of a tenant that its token may patch.
var tenantsOwnSettings = []string{"night", "music"}

// secretField matches those that stay if they are empty, since no listing has them.
var secretField = regexp.MustCompile(`(^|[._])(password|ha1|ha1_sha256|pin|secret)$`)

var errChangedMeanwhile = errors.New("the thing was changed meanwhile")

// patch starts again if another change reaches the thing first, so that neither is lost.
func (c collection[T]) patch(ctx context.Context, ref directory.Ref, given mergePatch) (api.Changed, error) {
	patch, err := given.lower()
	if err != nil {
		return api.Changed{}, refuse(http.StatusUnprocessableEntity, "nothing was changed: %v", err)
	}
	for field := range patch {
		if c.kind == directory.KindTenant && grantOf(ctx).Tenant != "" && !slices.Contains(tenantsOwnSettings, field) {
			return api.Changed{}, forbid(directory.ReservedError{Field: field, Message: fmt.Sprintf("only the operator can change a tenant's %.40s", field)})
		}
	}
	for _, field := range patch.setTo("") {
		if secretField.MatchString(field) {
			return api.Changed{}, refuse(http.StatusUnprocessableEntity, "nothing was changed: %.40s is empty; give null to clear it, or leave it out to keep it", field)
		}
	}
	for {
		snapshot, err := c.latest(ctx)
		if err != nil {
			return api.Changed{}, err
		}
		before, err := find(ctx, snapshot, ref)
		if err != nil {
			return api.Changed{}, err
		}
		after, err := merge(before.(T), patch)
		if err != nil {
			return api.Changed{}, refuse(http.StatusUnprocessableEntity, "nothing was changed: %v", err)
		}
		changed, err := c.put(ctx, ref, after, patch.setTo(nil), func(snapshot *directory.Snapshot) error {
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
