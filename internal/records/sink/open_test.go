package sink_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/records/sink"
	"stayline/internal/store/memory"
)

// Delivery is tested with the archive, against real receivers.

func file(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAFileAsAnEditorSavesIt(t *testing.T) {
	sinks, err := sink.Open(t.Context(), config.Records{PostgresURLFile: file(t, "\ufeffpostgres://billing:hush@127.0.0.1/calls\r\n")}, memory.New())
	if err != nil || sinks[0].Name() != "postgres://127.0.0.1:5432/calls" {
		t.Fatal(sinks, err)
	}
}

func TestARefusalNamesTheFileAndNotTheSecret(t *testing.T) {
	for cause, settings := range map[string]config.Records{
		"not a PostgreSQL connection URL": {PostgresURLFile: file(t, "postgres://billing:hush@127.0.0.1:port/calls")},
		"such as postgres://":             {PostgresURLFile: file(t, "\n")},
		"at least 16 characters":          {WebhookURL: "http://127.0.0.1/", WebhookSecretFile: file(t, "hush")},
		"no such file":                    {PostgresURLFile: file(t, "") + "-missing"},
	} {
		_, err := sink.Open(t.Context(), settings, memory.New())
		if err == nil {
			t.Fatalf("%+v was accepted", settings)
		}
		if text := err.Error(); !strings.Contains(text, cause) || !strings.Contains(text, settings.PostgresURLFile+settings.WebhookSecretFile) || strings.Contains(text, "hush") {
			t.Error(text)
		}
	}
}

// A node that ends with such an error is started again.
func TestAMissingAuthorityIsAFileThatMayYetAppear(t *testing.T) {
	_, err := sink.NewPostgres("postgres://billing:hush@127.0.0.1/calls?sslrootcert=/missing/ca.pem")
	if !errors.As(err, new(*fs.PathError)) || !strings.Contains(err.Error(), "/missing/ca.pem") || strings.Contains(err.Error(), "hush") {
		t.Error(err)
	}
}
