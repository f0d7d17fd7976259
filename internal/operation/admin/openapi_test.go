package admin

import (
	"bytes"
	"encoding/json"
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

// A schema forbids every field that it does not list.
func TestNoFieldThatIsSentIsLeftOutOfItsSchema(t *testing.T) {
	_, description := newService(Config{}, nil, nil).routes(newRouter(nil, nil))
	schemas := description.Components.Schemas
	for name, schema := range schemas.Map() {
		var listed struct{ Properties map[string]any }
		if err := json.Unmarshal(must(json.Marshal(schema)), &listed); err != nil {
			t.Fatal(err)
		}
		for field := range schema.Properties {
			if listed.Properties[field] == nil {
				t.Errorf("%s lacks %s", name, field)
			}
		}
	}
}
