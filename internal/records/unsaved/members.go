package unsaved

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store/probe"
)

// The servers' disks may all be full, so the members that are no servers keep the files too. A server that starts asks every member for its own.
const (
	askKeep probe.Method[dated, struct{}]   = "/unsaved/keep"
	askList probe.Method[struct{}, []dated] = "/unsaved/list"

	patience = time.Second
	// A member that starts together with the server is asked again soon, since the server is about to take calls over.
	firstRetry, lastRetry = 100 * time.Millisecond, 5 * time.Second
	// sameVersion is how far apart two disks may date one version of a call.
	sameVersion = 1500 * time.Millisecond
)

// Serve makes a member's mux answer the servers.
func (f *Folder) Serve(mux *http.ServeMux) {
	askKeep.Serve(mux, func(_ context.Context, file dated) (struct{}, error) {
		f.Put(file.Call, file.Data)
		return struct{}{}, nil
	})
	askList.Serve(mux, func(context.Context, struct{}) ([]dated, error) { return f.all(), nil })
}

// Spread has a file sent to the members that are no servers. Each drops it once the call has its record.
func (f *Folder) Spread(id ident.CallID, file []byte) { f.toMembers.put(dated{Call: id, Data: file}) }

// Send carries out each Spread until ctx ends. One that fails is not tried again, since the next follows in a second.
func (f *Folder) Send(ctx context.Context, client *probe.Client, view func() *cluster.View) {
	f.toMembers.each(ctx, func(file dated) {
		view := view()
		members := slices.DeleteFunc(slices.Clone(view.Members.List), func(member cluster.Member) bool {
			return slices.ContainsFunc(view.SortedServers(), func(s cluster.Server) bool { return s.Name == member.Name && !s.Fenced })
		})
		for range askKeep.Each(ctx, client, members, patience, file) {
			continue
		}
	})
}

// Fetch takes those of a member's files that are newer than the folder's. It returns once the member has answered.
func (f *Folder) Fetch(ctx context.Context, client *probe.Client, member cluster.Member) {
	for wait := time.Duration(0); clock.Pause(ctx, wait); wait = min(max(wait*5/4, firstRetry), lastRetry) {
		asking, cancel := context.WithTimeout(ctx, lastRetry)
		files, err := askList.Call(asking, client, member.Endpoint, struct{}{})
		cancel()
		for _, file := range files {
			f.keepIfNewer(file)
		}
		if err == nil || errors.Is(err, probe.ErrUnknownMethod) {
			return
		}
	}
}

func (f *Folder) keepIfNewer(file dated) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if file.At.Sub(f.files[file.Call].At) > sameVersion {
		f.put(file)
	}
}
