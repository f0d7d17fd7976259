package openingtest

import (
	"reflect"
	"slices"
)

// Covers reports whether a JSON value has every field of an older one, unchanged.
func Covers(now, old any) bool {
	switch old := old.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for name, value := range old {
			if !Covers(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := now.([]any)
		return slices.EqualFunc(items, old, Covers)
	}
	return reflect.DeepEqual(now, old)
}
