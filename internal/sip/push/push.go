// Package push asks the operator's webhook to wake a sleeping mobile (RFC 8599).
package push

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/ident"
	"stayline/internal/base/webhook"
)

var pushes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stayline_pushes_total", Help: "Requests to wake a mobile, by outcome: sent or failed.",
}, []string{"outcome"})

// Device is how a push service knows an app on one mobile.
type Device struct {
	Provider string `json:"pn_provider" cbor:"1,keyasint"`
	PRID     string `json:"pn_prid" cbor:"2,keyasint"`
	Param    string `json:"pn_param,omitempty" cbor:"3,keyasint,omitempty"`
}

var providerName = regexp.MustCompile(`^[\w.-]+$`)

// DeviceIn reads the parameters of a contact's URI. One without a PRID only asks whether its Provider is supported.
func DeviceIn(uri string) (d Device) {
	for param := range strings.SplitSeq(uri, ";") {
		name, value, _ := strings.Cut(param, "=")
		if plain, err := url.PathUnescape(value); err == nil {
			value = plain
		}
		switch strings.ToLower(name) {
		case "pn-provider":
			d.Provider = value
		case "pn-prid":
			d.PRID = value
		case "pn-param":
			d.Param = value
		}
	}
	if d.Provider == "" || !providerName.MatchString(d.Provider) {
		return Device{}
	}
	return d
}

// Mark tells the notice for this device that expires at a time from all others.
func (d Device) Mark(expires time.Time) string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, d, expires.UnixMilli())))
}

// Reason says why a device is woken.
type Reason string

// The reasons.
const (
	Call     Reason = "call"
	Register Reason = "register" // Its registration is about to expire, or a MESSAGE waits for it.
)

// Notice is what the webhook is sent. A repeated one has the same ID.
type Notice struct {
	ID        string `json:"id"`
	Reason    Reason `json:"reason"`
	Tenant    string `json:"tenant"`
	Extension string `json:"extension"`
	Device
	Call     ident.CallID `json:"call_id,omitempty"`
	From     string       `json:"from,omitempty"`
	FromName string       `json:"from_name,omitempty"`
	// ExpiresAt is when waking the device is of no more use.
	ExpiresAt time.Time `json:"expires_at"`
}

// Reminds reports whether no call waits for the notice, so that it can wait for its turn.
func (n *Notice) Reminds() bool { return n.Reason == Register && n.Call == "" }

// PutOff reports whether the outcome of a try only means that the notice must wait for its turn.
func (n *Notice) PutOff(err error) bool { return n.Reminds() && errors.Is(err, ErrBusy) }

// maxPosts bounds the requests that one webhook has yet to answer, for calls and for reminders each.
const maxPosts = 256

// ErrBusy says that the notice was not posted.
var ErrBusy = errors.New("it has too many requests unanswered")

// Sender posts notices. It may be used from any goroutine.
type Sender struct {
	mu    sync.Mutex
	posts map[lane]int
}

type lane struct {
	url      string
	reminder bool
}

// Send makes one try.
func (s *Sender) Send(ctx context.Context, to webhook.Receiver, notice Notice) error {
	err := s.send(ctx, to, notice)
	switch {
	case err == nil:
		pushes.WithLabelValues("sent").Inc()
	case !notice.PutOff(err):
		pushes.WithLabelValues("failed").Inc()
	}
	return err
}

func (s *Sender) send(ctx context.Context, to webhook.Receiver, notice Notice) error {
	l := lane{to.URL, notice.Reminds()}
	defer s.count(l, -1)
	if s.count(l, 1) > maxPosts {
		return ErrBusy
	}
	body, err := json.Marshal(notice)
	if err != nil {
		return err
	}
	return to.Post(ctx, notice.ID, body)
}

func (s *Sender) count(l lane, change int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.posts == nil {
		s.posts = map[lane]int{}
	}
	if s.posts[l] += change; s.posts[l] == 0 {
		delete(s.posts, l)
	}
	return s.posts[l]
}
