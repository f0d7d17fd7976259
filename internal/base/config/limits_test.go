package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALimitOfZeroIsRefused(t *testing.T) {
	for setting, text := range map[string]string{"max_calls": "max_calls: 0", "retention_days": "records: {retention_days: 0}"} {
		path := filepath.Join(t.TempDir(), "node.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); !strings.Contains(fmt.Sprint(err), ":1: "+setting+" must be a whole number above 0") {
			t.Errorf("%s: %v", setting, err)
		}
	}
}
