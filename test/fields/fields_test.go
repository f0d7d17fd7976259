// Package fields compares every field that is stored, or sent between nodes, with those of the last release.
package fields

import (
	"cmp"
	"flag"
	"fmt"
	"go/types"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
)

// At a release, set released to its level and run the test with -freeze.
const (
	released   = level.Four
	frozenFile = "testdata/released.txt"
)

var freeze = flag.String("freeze", "", "write "+frozenFile+" from the checkout in this folder")

// private are the packages whose values are neither stored by nodes nor sent between them.
var private = []string{"cluster/warden", "lab/", "operation/capture", "operation/setup", "sim", "store/storetest"}

// storedAs has the form of each type that encodes itself.
var storedAs = map[string]string{"cluster.Server": "cluster.storedServer", "call/liveness.Watch": "call/liveness.Stored"}

// encoded has types by name.
type encoded map[string]types.Type

// walk calls visit with each value inside a type that is encoded by its fields, up to a level. The path has the CBOR keys.
func (e encoded) walk(t types.Type, path string, upTo level.Level, above []types.Type, visit func(path string, t types.Type)) {
	t = types.Unalias(t)
	visit(path, t)
	if slices.Contains(above, t) || isForeign(t) {
		return
	}
	above = append(above, t)
	if form, own := storedAs[nameOf(t)]; own {
		e.walk(e[form], path, upTo, above, visit)
		return
	}
	switch inner := t.Underlying().(type) {
	case *types.Pointer:
		e.walk(inner.Elem(), path, upTo, above, visit)
	case interface{ Elem() types.Type }:
		e.walk(inner.Elem(), path+"[]", upTo, above, visit)
	case *types.Struct:
		for i := range inner.NumFields() {
			field, tag := inner.Field(i), reflect.StructTag(inner.Tag(i))
			switch key, _, _ := strings.Cut(cmp.Or(tag.Get("cbor"), tag.Get("json")), ","); {
			case key == "-" || level.OfField(reflect.StructField{Tag: tag}) > upTo:
			case field.Embedded() && key == "":
				e.walk(field.Type(), path, upTo, above, visit)
			case field.Exported():
				e.walk(field.Type(), path+"."+cmp.Or(key, field.Name()), upTo, above, visit)
			}
		}
	}
}

func isForeign(t types.Type) bool {
	named, is := t.(*types.Named)
	return is && (named.Obj().Pkg() == nil || !strings.HasPrefix(named.Obj().Pkg().Path(), "stayline/"))
}

// leaves lists the plain values of a type, each with its kind.
func (e encoded) leaves(name string) (all []string) {
	e.walk(e[name], name+" ", released, nil, func(path string, t types.Type) {
		if basic, is := t.Underlying().(*types.Basic); is && basic.Info()&types.IsInteger != 0 {
			all = append(all, path+" integer")
		} else if is {
			all = append(all, path+" "+basic.Name())
		} else if isForeign(t) {
			all = append(all, fmt.Sprint(path, " ", t))
		}
	})
	return all
}

func TestEveryNewFieldNamesItsLevel(t *testing.T) {
	text, err := os.ReadFile(frozenFile)
	nettest.Must(t, err)
	frozen, encoded := strings.Split(string(text), "\n"), encodedTypes(t, cmp.Or(*freeze, "../.."))
	// A type that is part of another is checked there, where it may be behind a field of a higher level.
	parts := map[string]bool{}
	for name, whole := range encoded {
		encoded.walk(whole, "", level.Highest, nil, func(_ string, t types.Type) { parts[nameOf(t)] = parts[nameOf(t)] || nameOf(t) != name })
	}
	var found []string
	for _, name := range slices.Sorted(maps.Keys(encoded)) {
		if !parts[name] || strings.Contains("\n"+string(text), "\n"+name+" ") {
			found = append(found, encoded.leaves(name)...)
		}
	}
	if *freeze != "" {
		nettest.Must(t, os.WriteFile(frozenFile, []byte(strings.Join(found, "\n")+"\n"), 0o600))
		return
	}
	if len(found) < len(frozen)/2 {
		t.Fatalf("only %d fields were found, and the release had %d", len(found), len(frozen))
	}
	for _, field := range found {
		if !slices.Contains(frozen, field) {
			t.Errorf("%s is new, and lacks the tag level:\"%d\" (if its type was only renamed, rename it in %s)", field, released+1, frozenFile)
		}
	}
}
