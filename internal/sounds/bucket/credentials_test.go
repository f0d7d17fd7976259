package bucket

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

// The last source in the chain is always the mock of a role, so that no case can fall through to a real metadata service.
func TestWithoutKeysOfItsOwnABucketUsesTheMachinesCredentials(t *testing.T) {
	signed := make(chan string, tries)
	var roleFails atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/role" && roleFails.Load() {
			w.WriteHeader(http.StatusInternalServerError)
			return
		} else if r.URL.Path == "/role" {
			_, _ = fmt.Fprintf(w, `{"AccessKeyId": "ROLE", "SecretAccessKey": "s", "Token": "session", "Expiration": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339))
			return
		}
		_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		key, _, _ := strings.Cut(credential, "/")
		signed <- strings.TrimSpace(key + " " + r.Header.Get("X-Amz-Security-Token"))
		_, _ = fmt.Fprint(w, "<ListBucketResult/>")
	}))
	defer server.Close()
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	shared, secret := filepath.Join(t.TempDir(), "credentials"), filepath.Join(t.TempDir(), "secret")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", server.URL+"/role")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", shared)
	t.Setenv("AWS_CONFIG_FILE", shared+".none")

	settings := config.S3{URL: server.URL + "/sounds", Region: "eu-west-1"}
	expect := func(want string) {
		t.Helper()
		bucket, err := Open(settings)
		nettest.Must(t, err)
		nettest.Must(t, bucket.Probe(t.Context()))
		if got := <-signed; got != want {
			t.Errorf("the request is signed by %q, and not %q", got, want)
		}
	}
	roleFails.Store(true)
	bucket, err := Open(settings)
	nettest.Must(t, err)
	if err := bucket.Probe(t.Context()); len(signed) > 0 || !strings.Contains(fmt.Sprint(err), "role") {
		t.Fatalf("while the role fails, %d requests are sent: %v", len(signed), err)
	}
	roleFails.Store(false)
	expect("ROLE session")
	nettest.Must(t, os.WriteFile(shared, []byte("[default]\naws_access_key_id = FILE\naws_secret_access_key = s\n"), 0o600))
	expect("FILE")
	t.Setenv("AWS_ACCESS_KEY_ID", "ENVIRONMENT")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "s")
	expect("ENVIRONMENT")
	nettest.Must(t, os.WriteFile(secret, []byte("a-long-enough-secret-key"), 0o600))
	settings.AccessKey, settings.SecretKeyFile = "OWN", secret
	expect("OWN")
}
