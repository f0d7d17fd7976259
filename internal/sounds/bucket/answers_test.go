package bucket

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/sounds"
)

func TestAGatewaysPageIsNeitherAStoredFileNorALostOne(t *testing.T) {
	secret, audio := filepath.Join(t.TempDir(), "secret"), []byte("sound")
	nettest.Must(t, os.WriteFile(secret, []byte("a-long-enough-secret-key"), 0o600))
	for _, page := range []string{"<html><body>We will be back soon.</body></html>", "We will be back soon.", ""} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			w.Header().Set("ETag", `"5f1d-2f"`)
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = io.WriteString(w, page)
		}))
		defer gateway.Close()
		bucket, err := Open(config.S3{URL: gateway.URL + "/sounds", Region: "eu-west-1", AccessKey: "test", SecretKeyFile: secret})
		nettest.Must(t, err)
		file := sounds.NewFile(sounds.ID{Call: "c"}, audio)
		_, getErr := bucket.Get(t.Context(), file)
		_, listErr := bucket.List(t.Context())
		if putErr := bucket.Put(t.Context(), file, audio); putErr == nil || getErr == nil || errors.Is(getErr, sounds.ErrMissing) || listErr == nil {
			t.Errorf("with the page %q, a put gets %v, a get %v and a listing %v", page, putErr, getErr, listErr)
		}
	}
}
