package call_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/push"
	"stayline/internal/sip/shaken"
)

// outsiders plays the signer, the verifier and the push webhook.
type outsiders struct {
	keyless, pushFails bool
	fetchTime          time.Duration
	pushes             []push.Notice
	verified           shaken.Invite // The last.
}

func (w *world) serveOutsiders(request call.Request, later func(call.Event)) {
	switch r := request.(type) {
	case call.Sign:
		signed := call.Signed{Leg: r.Leg}
		if !w.keyless {
			signed.Identity = fmt.Sprint(r.Attestation, r.From, r.To)
		}
		w.after(10*time.Millisecond, func() { later(signed) })
	case call.Verify:
		w.verified = r.Invite
		outcome, level, _ := strings.Cut(r.Identities[0], ".")
		w.after(w.fetchTime, func() {
			later(call.Verified{Verdict: shaken.Verdict{Outcome: shaken.Outcome(outcome), Attestation: shaken.Attestation(level)}})
		})
	case call.Push:
		if w.pushes = append(w.pushes, r.Notice); w.pushFails {
			later(call.PushFailed{Device: r.Device})
		}
	}
}

func shakenTrunks(f *directory.File) {
	for i := range f.Trunks {
		f.Trunks[i].Sign, f.Trunks[i].Verify = true, true
	}
	acme := &f.Tenants[0]
	acme.Phones[1].CallerID = "+13125550777"
	acme.Groups = append(acme.Groups, directory.Group{Extension: "209", Members: []directory.Destination{"100", "911"}})
	acme.Numbers = append(acme.Numbers, directory.Number{Number: "+13125550209", Destination: "209"})
}

func verstat(c *calltest.Call) string {
	return c.Invite.From().Address.UriParams.GetOr("verstat", "") + "|" + calltest.Header(c.Invite, "Attestation-Info")
}

func signedCall(w *world) {
	w.provision(shakenTrunks)
	first, second := w.carrier("first"), w.carrier("second")
	a := w.phone("100").Dial(outside)
	w.rings(first).Refuse(503, "")
	b := w.rings(second)
	b.Answer()
	w.talks(a, b)
	expect(w, "the signature", calltest.Header(b.Invite, "Identity"), "A"+reception+outside)
}

func verifiedCall(w *world) {
	w.provision(shakenTrunks)
	carrier := w.carrier("first")
	carrier.Headers, w.fetchTime = "Identity: passed.A\r\n", 300*time.Millisecond
	a, b := w.connect(carrier, reception, w.phone("100"))
	w.wait(time.Second)
	a.HangUp()
	w.clears(b)
	expect(w, "the record", w.recordOf(a).Verification+w.recordOf(a).Attestation, "passedA")
}

func outsideSigner(w *world) {
	w.provision(shakenTrunks)
	signer, carrier := w.carrier("first"), w.carrier("second")
	signer.OnCall = func(c *calltest.Call) { c.Refuse(302, "Identity: theirs\r\n") }
	_, b := w.connect(w.phone("100"), outside, carrier)
	expect(w, "the signatures", fmt.Sprint(len(b.Invite.GetHeaders("Identity")), calltest.Header(b.Invite, "Identity")), "1theirs")
}

func TestAttestationFollowsTheNumbersOwner(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(shakenTrunks)
		to, from, desk := w.carrier("first"), w.carrier("second"), w.phone("100")
		signature := func(from *end, number string) string {
			a, b := w.connect(from, number, to)
			a.HangUp()
			w.clears(b)
			return calltest.Header(b.Invite, "Identity")
		}
		desk.Headers = "Identity: forged\r\n"
		expect(w, "the tenant's number", signature(desk, outside), "A"+reception+outside)
		expect(w, "a withheld one", signature(w.phone("125"), outside), "A"+reception+outside)
		expect(w, "one that is hosted elsewhere", signature(w.phone("101"), outside), "B+13125550777"+outside)
		expect(w, "an unsigned forward", signature(from, "3125550120"), "C+13125550120"+outside)
		expect(w, "an emergency call", signature(desk, "911"), "")
		from.Headers = "Identity: passed.B\r\n"
		expect(w, "a signed forward", signature(from, "3125550120"), "passed.B")
		w.keyless = true
		expect(w, "without a key", signature(desk, outside), "")
	})
}

func TestVerdictReachesThePhoneAndTheRecord(t *testing.T) {
	for _, c := range []struct {
		headers, number string
		fetch, ringsBy  time.Duration
		phone, record   string
	}{
		{"Identity: passed.A\r\n", reception, 400 * time.Millisecond, 450 * time.Millisecond, "TN-Validation-Passed|A", "passedA"},
		{"Identity: passed.C\r\n", reception, 0, 50 * time.Millisecond, "No-TN-Validation|C", "passedC"},
		{"Identity: stale\r\nAttestation-Info: A\r\n", reception, 0, 50 * time.Millisecond, "TN-Validation-Failed|", "stale"},
		{"", reception, 0, 50 * time.Millisecond, "No-TN-Validation|", "unsigned"},
		{"Identity: passed.A\r\nPrivacy: id\r\n", reception, 0, 50 * time.Millisecond, "|", "passedA"},
		{"Identity: passed.A\r\n", reception, 3 * time.Second, 550 * time.Millisecond, "No-TN-Validation|", "passedA"},
		{"Identity: passed.A\r\nPriority: psap-callback\r\n", reception, 3 * time.Second, 50 * time.Millisecond, "No-TN-Validation|", "passedA"},
		{"Identity: passed.A\r\n", "+13125550209", 3 * time.Second, 50 * time.Millisecond, "No-TN-Validation|", "passedA"},
	} {
		scripted(t, func(w *world) {
			w.provision(shakenTrunks)
			carrier, desk := w.carrier("first"), w.phone("100")
			carrier.Headers, w.fetchTime = c.headers, c.fetch
			carrier.OnCall = func(c *calltest.Call) { w.after(100*time.Millisecond, func() { c.Refuse(486, "") }) }
			a := carrier.Dial(c.number)
			w.wait(c.ringsBy)
			expect(w, "calls that ring in time", len(desk.Calls), 1)
			b := w.rings(desk)
			expect(w, "the phone's verdict", verstat(b), c.phone)
			w.wait(4 * time.Second)
			a.HangUp()
			w.clears(b)
			expect(w, "the record", w.recordOf(a).Verification+w.recordOf(a).Attestation, c.record)
		})
	}
}

func TestTrunkChoosesWhereTheCalledNumberIs(t *testing.T) {
	for where, want := range map[directory.CalledNumber]string{"": "101", directory.CalledInTo: "100", directory.CalledInHeader: "102"} {
		scripted(t, func(w *world) {
			w.provision(func(f *directory.File) {
				f.Trunks[0].CalledNumber = where
				f.Tenants[0].Numbers = append(f.Tenants[0].Numbers, directory.Number{Number: "+13125550001", Destination: "101"}, directory.Number{Number: "+13125550002", Destination: "102"})
			})
			w.garble = func(data []byte) []byte {
				return []byte(strings.Replace(string(data), "INVITE sip:"+reception, "INVITE sip:+13125550001", 1))
			}
			carrier := w.carrier("first")
			carrier.Headers = "P-Called-Party-ID: <tel:+13125550002>\r\n"
			w.connect(carrier, reception, w.phone(want))
			if carrier.Headers = "P-Called-Party-ID: <sip:" + outside + "@first.test>\r\n"; where == directory.CalledInHeader {
				w.connect(carrier, reception, w.phone("101"))
			}
		})
	}
}

func TestAHiddenCallersForwardAssertsTheNumberInItsToken(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) {
			f.Tenants[0].Numbers = append(f.Tenants[0].Numbers, directory.Number{Number: "+13125550209", Destination: outside})
		})
		part := func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) + "." }
		to, from := w.carrier("first"), w.carrier("second")
		from.User, from.Headers = "private", "Identity: "+part(`{"alg":"ES256"}`)+part(`{"orig":{"tn":"14155550123"}}`)+"c2ln\r\n"
		from.Dial("+13125550209")
		expect(w, "the signed number", strings.Contains(calltest.Header(w.rings(to).Invite, "P-Asserted-Identity"), "+14155550123"), true)
		expect(w, "its privacy", calltest.Header(to.Calls[0].Invite, "Privacy"), "id")
	})
}

func TestAFeatureServersIdentityAssertsNothing(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { shakenTrunks(f); office(f) })
		pbx := w.carrier("pbx")
		pbx.User, pbx.Headers = "100", "Identity: x\r\nP-Asserted-Identity: <tel:+12025550111>\r\n"
		_, b := w.connect(pbx, outside, w.carrier("first"))
		expect(w, "what the carrier is told", told(b, "Identity", "P-Asserted-Identity"), outside+"|A"+reception+outside+"|<sip:"+reception+"@first.test>")
	})
}

func TestASignedInviteHasTheDateOfItsSignature(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(shakenTrunks)
		_, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		expect(w, "the date", calltest.Header(b.Invite, "Date"), "Thu, 01 Jan 2026 09:00:00 GMT")
	})
}

func TestAHiddenCallerIsVerifiedByItsAssertedNumber(t *testing.T) {
	for user, want := range map[string]string{"anonymous": "+12025550111", "+12025550122": "+12025550122", "bank": "bank"} {
		scripted(t, func(w *world) {
			w.provision(shakenTrunks)
			carrier := w.carrier("first")
			carrier.User, carrier.Headers = user, "Identity: passed.A\r\nP-Asserted-Identity: <tel:+12025550111>\r\n"
			w.connect(carrier, reception, w.phone("100"))
			expect(w, "the number that is compared", w.verified.From, want)
		})
	}
}
