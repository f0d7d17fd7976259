package fields

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"stayline/internal/base/nettest"
)

const tree = "stayline/internal/"

type listed struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func list(t *testing.T, checkout string) map[string]listed {
	cmd := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles", "./internal/...")
	cmd.Dir, cmd.Stderr = checkout, t.Output()
	output, err := cmd.Output()
	nettest.Must(t, err)
	all := map[string]listed{}
	for lines := json.NewDecoder(bytes.NewReader(output)); lines.More(); {
		var next listed
		nettest.Must(t, lines.Decode(&next))
		all[next.ImportPath] = next
	}
	return all
}

func nameOf(t types.Type) string { return strings.ReplaceAll(t.String(), tree, "") }

// encodedTypes finds the product's types that have CBOR keys, or that are given to the codec or to a probe's method.
func encodedTypes(t *testing.T, checkout string) encoded {
	packages, positions, found := list(t, checkout), token.NewFileSet(), encoded{}
	checker := types.Config{Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) })}
	for path, p := range packages {
		if !strings.HasPrefix(path, tree) || slices.ContainsFunc(private, func(name string) bool { return strings.HasPrefix(path, tree+name) }) {
			continue
		}
		var files []*ast.File
		for _, name := range p.GoFiles {
			file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, 0)
			nettest.Must(t, err)
			files = append(files, file)
		}
		info := types.Info{Instances: map[*ast.Ident]types.Instance{}, Defs: map[*ast.Ident]types.Object{}}
		_, err := checker.Check(path, positions, files, &info)
		nettest.Must(t, err)
		for _, encoded := range encodedIn(info) {
			_, hasFields := encoded.Underlying().(*types.Struct)
			if _, named := encoded.(*types.Named); named && hasFields && !isForeign(encoded) {
				found[nameOf(encoded)] = encoded
			}
		}
	}
	return found
}

func encodedIn(info types.Info) (all []types.Type) {
	for name, instance := range info.Instances {
		if strings.EqualFold(name.Name, "Decode") || name.Name == "Method" {
			all = slices.AppendSeq(all, instance.TypeArgs.Types())
		}
	}
	for _, object := range info.Defs {
		if _, isType := object.(*types.TypeName); isType &&
			(strings.Contains(object.Type().Underlying().String(), "keyasint") || nameOf(object.Type()) == "provision/directory.File") {
			all = append(all, object.Type())
		}
	}
	return all
}
