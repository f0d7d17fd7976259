package admin

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"

	"stayline/internal/operation/admin/api"
)

func TestAnEarlierCommandIsRefusedAndOtherProgramsAreNot(t *testing.T) {
	h := newHarness(t).upgraded()
	issued := must(h.client.Issue(t.Context(), api.Grant{Name: "host"}))
	for name, want := range map[string]int{"00.stayline.invalid": http.StatusConflict, "": http.StatusOK} {
		transport := &http.Transport{TLSClientConfig: &tls.Config{ServerName: name, InsecureSkipVerify: true}, DisableKeepAlives: true}
		for path, method := range map[string]string{"/v1/export": "GET", "/v1/export/complete": "GET", "/v1/changes": "POST"} {
			request := must(http.NewRequestWithContext(t.Context(), method, "https://"+h.nodes[0].admin()+path, strings.NewReader("{}")))
			request.Header.Set("Authorization", "Bearer "+string(issued.Token))
			if status := h.statusFrom(transport, request); status != want {
				t.Errorf("%s as %q: %d", path, name, status)
			}
		}
	}
}
