package transport

import (
	"testing"
	"testing/synctest"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/siptest"
)

func TestAnHeirIsGivenTheResponseToARecentDigit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		phone := siptest.Phone{Extension: "100", Domain: "acme.test", CallID: "c"}
		for method, kept := range map[string]int{"INFO": 1, "OPTIONS": 0} {
			var u unhandled
			response := sipgo.NewResponseFromRequest(siptest.Parse[*sipgo.Request](t, phone.Request(method, "101")), sipgo.StatusOK, "OK", nil)
			u.add(response, []byte(response.String()), 0)
			if time.Sleep(4 * time.Second); len(u.list()) != kept {
				t.Errorf("%d responses to %s are kept", len(u.list()), method)
			}
		}
	})
}
