package admin

import (
	"bytes"
	"flag"
	"os"
	"testing"
)

var update = flag.Bool("update", false, "rewrite docs/openapi.yaml")

func TestTheDocumentedAPIIsTheServedOne(t *testing.T) {
	const path = "../../../docs/openapi.yaml"
	_, description := newService(Config{}, nil, nil).routes(newRouter(nil, nil))
	served := must(description.YAML())
	if *update {
		if err := os.WriteFile(path, served, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(served, must(os.ReadFile(path))) {
		t.Error("docs/openapi.yaml is out of date; run `go test ./internal/operation/admin -run Documented -update`")
	}
}
