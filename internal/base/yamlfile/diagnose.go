package yamlfile

import (
	"cmp"
	"encoding"
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/agnivade/levenshtein"
	"go.yaml.in/yaml/v3"

	"stayline/internal/base/limit"
)

// diagnose finds the first node that does not fit its Go type. The library's own errors speak of Go types,
// quote values that may be secrets, and give no line for a bad address.
func diagnose(root *yaml.Node, target any) *Error {
	if root.Kind == 0 {
		return nil
	}
	return misfit(root, reflect.TypeOf(target), "the file")
}

func misfit(node *yaml.Node, want reflect.Type, name string) *Error {
	for want.Kind() == reflect.Pointer {
		want = want.Elem()
	}
	isText := reflect.PointerTo(want).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	switch {
	case node.Kind == yaml.MappingNode && want.Kind() == reflect.Struct && !isText:
		return misfitField(node, want)
	case node.Kind == yaml.SequenceNode && want.Kind() == reflect.Slice:
		for _, item := range node.Content {
			if mistake := misfit(item, want.Elem(), "each item of "+name); mistake != nil {
				return mistake
			}
		}
	case node.Kind == yaml.MappingNode && want.Kind() == reflect.Map:
		for pair := range slices.Chunk(node.Content, 2) {
			if pair[0].Tag == "!!merge" {
				continue
			}
			if mistake := cmp.Or(misfit(pair[0], want.Key(), "each name in "+name), misfit(pair[1], want.Elem(), pair[0].Value)); mistake != nil {
				return mistake
			}
		}
	case node.Decode(reflect.New(want).Interface()) != nil:
		return &Error{Line: node.Line, Message: fmt.Sprintf("%s must be %s", name, describe(want))}
	default:
		return misread(node, want, name)
	}
	return nil
}

func misfitField(node *yaml.Node, want reflect.Type) *Error {
	fields := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(want) {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" && name != "-" {
			fields[name] = field.Type
		}
	}
	seen := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0]
		if key.Tag == "!!merge" {
			continue
		}
		if line, twice := seen[key.Value]; twice {
			return &Error{Line: key.Line, Message: fmt.Sprintf("%s is already set on line %d; remove one", key.Value, line)}
		}
		seen[key.Value] = key.Line
		field, known := fields[key.Value]
		if !known {
			return &Error{Line: key.Line, Message: unknownField(key.Value, slices.Sorted(maps.Keys(fields)))}
		}
		if mistake := cmp.Or(hidden(key, pair[1], field), misfit(pair[1], field, key.Value)); mistake != nil {
			return mistake
		}
	}
	return nil
}

func unknownField(name string, known []string) string {
	for _, candidate := range known {
		if levenshtein.ComputeDistance(strings.ToLower(name), candidate) <= 2 {
			return fmt.Sprintf("unknown field %q; did you mean %q?", name, candidate)
		}
	}
	return fmt.Sprintf("unknown field %q; the fields here are %s", name, strings.Join(known, ", "))
}

func describe(want reflect.Type) string {
	switch want {
	case reflect.TypeFor[time.Duration]():
		return "a duration with its unit, such as 160ms"
	case reflect.TypeFor[limit.Positive]():
		return limit.Wanted
	case reflect.TypeFor[netip.Addr]():
		return "an IP address, such as 192.0.2.1"
	case reflect.TypeFor[netip.Prefix]():
		return "a network, such as 192.0.2.0/24 or 192.0.2.1/32"
	case reflect.TypeFor[netip.AddrPort]():
		return "an IP address and a port, such as 192.0.2.1:7400"
	}
	switch want.Kind() {
	case reflect.Bool:
		return "true or false"
	case reflect.Int, reflect.Int64, reflect.Uint64:
		return "a whole number"
	case reflect.Uint16:
		return "a whole number up to 65535"
	case reflect.Float64:
		return "a number"
	case reflect.String:
		return "text; put it in quotes"
	case reflect.Slice, reflect.Array:
		return "a list, such as [a, b]"
	case reflect.Struct:
		if want.NumField() == 1 && want.Field(0).Anonymous {
			return describe(want.Field(0).Type)
		}
	}
	return "a set of `name: value` fields"
}
