package call_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
)

// The fork leaves the first BYE unanswered, and challenges the copy that an heir sends.
func TestASecondForksByeIsRepeatedAndAnswersAChallenge(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		var answer string
		var byes []string
		w.garble = func(data []byte) []byte {
			switch text := string(data); {
			case strings.HasPrefix(text, "SIP/2.0 200") && strings.Contains(text, carrier.Contact()) && answer == "":
				answer = text
			case strings.Contains(text, "-fork") && strings.Contains(text, " BYE\r\n") && !strings.Contains(text, "Server: fork"):
				return nil
			}
			return data
		}
		w.delayed = func(data []byte) bool {
			if text := string(data); strings.HasPrefix(text, "BYE") && strings.Contains(text, "-fork") {
				byes = append(byes, text)
			}
			return false
		}
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if strings.HasSuffix(req.To().Params.GetOr("tag", ""), "-fork") {
				return sipgo.StatusOK, "" // It is lost.
			}
			return 0, ""
		}
		respond := func(status string) {
			_, head, _ := strings.Cut(byes[len(byes)-1], "\r\n")
			w.arrive(carrier, carrier.Flow, fmt.Appendf(nil, "SIP/2.0 %s\r\nServer: fork\r\n%s", status, head))
			w.wait(100 * time.Millisecond)
		}
		w.connect(w.phone("100"), outside, carrier)
		head, tail, _ := strings.Cut(answer, "\r\nCall-ID")
		w.arrive(carrier, carrier.Flow, []byte(head+"-fork\r\nCall-ID"+tail))
		w.wait(100 * time.Millisecond)
		w.crash(gap)
		w.wait(time.Second)
		if len(byes) < 2 {
			t.Fatalf("%d copies of the BYE were sent", len(byes))
		}
		respond("401 Unauthorized\r\nWWW-Authenticate: Digest realm=\"carrier\", nonce=\"n\"")
		expect(w, "the BYE has credentials", strings.Contains(byes[len(byes)-1], "Authorization: Digest"), true)
		respond("200 OK")
		sent := len(byes)
		w.wait(10 * time.Second)
		expect(w, "the BYEs", len(byes), sent)
	})
}
