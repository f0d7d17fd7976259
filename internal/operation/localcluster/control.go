package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
)

// controlSocket goes through the open folder, since a socket's path is limited to 107 bytes.
func controlSocket(folder *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d/control.sock", folder.Fd())
}

// restartPatience is how long a restart waits for its node to get ready.
const restartPatience = 10 * time.Second

// serveControl lets Restart ask for a node, which is then a child of the process that will stop it.
func (s *supervisor) serveControl(ctx context.Context, folder *os.File) (stop func(), err error) {
	_ = os.Remove(controlSocket(folder))
	listener, err := net.Listen("unix", controlSocket(folder))
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(controlSocket(folder), 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /restart/{name}", func(w http.ResponseWriter, r *http.Request) {
		if err := s.restart(ctx, ident.NodeName(r.PathValue("name"))); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Second}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }, nil
}

func (s *supervisor) restart(ctx context.Context, name ident.NodeName) error {
	node, known := s.Node(name)
	if !known {
		return fmt.Errorf("no node is called %q", name)
	}
	client, nodes := s.Client(), []config.Node{node}
	defer client.Close()
	return s.start(ctx, nodes, func(ctx context.Context) error {
		if s.needsMoreMembers(node) {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, restartPatience)
		defer cancel()
		if err := s.waitFor(ctx, client, nodes); err != nil {
			fmt.Fprintln(s.progress, err)
		}
		return nil
	})
}

// needsMoreMembers reports whether a node cannot get ready until another is restarted too: a member rejoins
// either beside a majority of others, or together with all of them.
func (s *supervisor) needsMoreMembers(restarted config.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	running, dead := 0, 0
	for _, member := range restarted.Members {
		select {
		case <-s.processes[member.Name].exited:
			dead++
		default:
			if member.Name != restarted.Name {
				running++
			}
		}
	}
	return dead > 0 && running <= len(restarted.Members)/2
}

// Restart asks the running cluster to start a dead node again.
func (c *Cluster) Restart(ctx context.Context, name ident.NodeName) error {
	folder, err := os.Open(c.Dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://cluster/restart/"+url.PathEscape(string(name)), nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", controlSocket(folder))
	}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("the cluster is not up; run `stayline cluster up --dir %s`", c.Dir)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, err := io.ReadAll(response.Body)
	return errors.Join(errors.New(strings.TrimSpace(string(reason))), err)
}
