package traffic

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"stayline/audit/agent"
	"stayline/audit/history"
	"stayline/audit/sound"
)

const apiPort = 7406

// apiClient trusts any certificate, since it is used only inside the rig's own network.
var apiClient = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}

// request asks one node after another, as docs/reference/events.md says, until one gives a definite answer.
func (c Client) request(ctx context.Context, method, path, body string) (answer []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, clearing)
	defer cancel()
	key, again := rand.Text(), []int{0, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable}
	for {
		var status int
		command := history.Command{Span: history.Span{From: history.Now()}, Args: []string{method, path}, Input: body}
		command.Via = netip.AddrPortFrom(c.Nodes[mathrand.N(len(c.Nodes))], apiPort).String()
		if status, answer, err = c.send(ctx, command, key); err != nil {
			command.Error = err.Error()
		}
		command.To = history.Now()
		c.Log.Add(history.History{Commands: []history.Command{command}})
		if !slices.Contains(again, status) || !agent.Sleep(ctx, 200*time.Millisecond) {
			return answer, err
		}
	}
}

// send returns the status 0 if no whole answer came.
func (c Client) send(ctx context.Context, command history.Command, key string) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, command.Args[0], "https://"+command.Via+command.Args[1], strings.NewReader(command.Input))
	if err != nil {
		return 0, nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "Idempotency-Key": {key}, "Content-Type": {"application/json"}}
	response, err := apiClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s: %s", response.Status, answer)
	}
	return response.StatusCode, answer, err
}

// idOf returns the cluster's name for a live call.
func (p *play) idOf(c *call) (string, error) {
	var page struct {
		Items []struct {
			ID     string
			CallID string `json:"sip_call_id"`
		}
	}
	answer, err := p.Client.request(p.life, http.MethodGet, "/v1/calls?all=true&tenant="+c.Tenant, "")
	if err == nil {
		err = json.Unmarshal(answer, &page)
	}
	if err != nil {
		return "", err
	}
	for _, live := range page.Items {
		if live.CallID == c.a.Seen().CallID {
			return live.ID, nil
		}
	}
	return "", fmt.Errorf("call %d is not listed", c.ID)
}

// order makes a request about a call, whose name takes the place of "ID" in the path, and notes a failure.
func (p *play) order(c *call, method, path, body string) bool {
	from := history.Now()
	id, err := p.idOf(c)
	if err == nil {
		_, err = p.Client.request(p.life, method, strings.Replace(path, "ID", id, 1), body)
	}
	return c.granted(from, fmt.Sprint(method, " ", path, ": ", err), err == nil)
}

// readSounds downloads every message and recording, and logs whose audio is in it.
func (r *Recorder) readSounds() {
	for _, kind := range []string{history.Messages, history.Recordings} {
		for _, line := range r.Client.Run(r.life, history.Command{Args: []string{kind, "--json"}, Final: true}).Output {
			s := history.Sound{Kind: kind}
			_ = json.Unmarshal(line, &s) // the checker reads the listing too
			file, err := r.Client.request(r.life, http.MethodGet, "/v1/"+kind+"/"+s.ID+"/audio", "")
			if err == nil {
				s.Passages, err = sound.Passages(file)
			}
			if err != nil {
				s.Error = err.Error()
			}
			r.Client.Log.Add(history.History{Sounds: []history.Sound{s}})
		}
	}
}
