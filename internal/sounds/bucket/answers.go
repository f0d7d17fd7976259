package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// noPages fails a request that succeeds with a web page. A gateway in front of a dead server may answer so to everything,
// and the library would take that for an empty listing, a stored object or a deleted one.
type noPages struct{ http.RoundTripper }

func (t noPages) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK && isPage(response) {
		_ = response.Body.Close()
		return nil, fmt.Errorf("%s answers with a web page, and not as S3", request.URL.Host)
	}
	return response, err
}

func isPage(r *http.Response) bool {
	return r.ContentLength != 0 && strings.Contains(r.Header.Get("Content-Type"), "html") && r.Header.Get("X-Amz-Request-Id") == ""
}

// machine has the environment's keys, the shared file's, or those of the machine's role. The library's own chain would go on
// unsigned if it finds none.
type machine struct {
	credentials.Chain
	role   credentials.IAM
	inRole bool
}

func (m *machine) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	keys, err := m.Chain.RetrieveWithCredContext(cc)
	if m.inRole = keys.AccessKeyID == ""; m.inRole {
		keys, err = m.role.RetrieveWithCredContext(cc)
	}
	if err != nil || keys.AccessKeyID == "" {
		return keys, fmt.Errorf("sounds.s3 has no access_key, AWS's variables and credentials file have none, and the machine's role gives none: %w", cmp.Or(err, errNoKey))
	}
	return keys, nil
}

var errNoKey = errors.New("its answer has no key")

func (m *machine) IsExpired() bool {
	if m.inRole {
		return m.role.IsExpired()
	}
	return m.Chain.IsExpired()
}
