package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"stayline/internal/base/clock"
	"stayline/internal/base/keys"
	"stayline/internal/base/level"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/provision"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/store"
)

const (
	retryEvery = 50 * time.Millisecond
	// spreadTimeout is how long a live server may take to load a change.
	spreadTimeout = time.Minute
)

type changeInput struct {
	Command
	DryRun   bool   `query:"dry_run" doc:"Check the change and show the difference, but change nothing."`
	Progress bool   `query:"progress" doc:"Send 102 responses with a Stayline-Progress header meanwhile."`
	Key      string `header:"Idempotency-Key" doc:"A random text, the same in each copy of this request. Only one copy is carried out."`
	Body     directory.Change
}

// request tells the copies of a request from all others, even from one that has the same key by mistake.
func (in *changeInput) request(grant api.Grant) (provision.RequestID, error) {
	if in.Key == "" || in.DryRun {
		return "", nil
	}
	sum := sha256.New()
	err := json.NewEncoder(sum).Encode([]any{grant.Name, in.Key, in.Body})
	return provision.RequestID(hex.EncodeToString(sum.Sum(nil))), err
}

// provisioningAPI reads and changes the provisioning.
type provisioningAPI struct {
	Secret       keys.Secret
	Store        store.Client
	View         func() *cluster.View
	Provisioning *provision.Provisioning
	Records      records.Reader
	peers        *peers
	tokens       *tokens
	upgrade      *upgradeAPI
}

func (s *provisioningAPI) change(ctx context.Context, in *changeInput) (api.Changed, error) {
	if err := in.mayServe(s.View().Level); err != nil {
		return api.Changed{}, err
	}
	writer, last := ctx.Value(writerKey{}).(http.ResponseWriter), time.Now()
	progress := func(done, total int) {
		if in.Progress && time.Since(last) > 500*time.Millisecond {
			last = time.Now()
			writer.Header().Set(api.ProgressHeader, fmt.Sprintf("stored %d%%", 100*done/total))
			writer.WriteHeader(http.StatusProcessing)
			writer.Header().Del(api.ProgressHeader)
		}
	}
	// Without a majority, say so now rather than at the end of the long timeout.
	if _, err := s.latest(ctx); err != nil {
		return api.Changed{}, err
	}
	request, err := in.request(grantOf(ctx))
	if err = cmp.Or(err, takeUploads(&in.Body.File)); err != nil {
		return api.Changed{}, err
	}
	return s.apply(ctx, in.Body, provision.Options{Request: request, DryRun: in.DryRun, Progress: progress})
}

// apply returns once every live server uses the change.
func (s *provisioningAPI) apply(ctx context.Context, change directory.Change, options provision.Options) (api.Changed, error) {
	// A tenant's tokens go with it. That is done before each change too, so that none outlives a crash to see its name reused.
	tokens, allow := s.tokens.ofTenants(), options.Allow
	options.Allow = func(snapshot *directory.Snapshot) error {
		if err := s.upgrade.allows(ctx, func(l level.Level) error { return snapshot.Admits(change, l) }); err != nil {
			return err
		}
		if err := revokeOrphans(ctx, s.Store, tokens, snapshot); err != nil || allow == nil {
			return err
		}
		return allow(snapshot)
	}
	if err := s.upgrade.allows(ctx, change.Fits); err != nil {
		return api.Changed{}, err
	}
	change.Level, change.By = s.View().Level, grantOf(ctx).Tenant
	options.Prepare = func(snapshot *directory.Snapshot) error {
		return cmp.Or(s.forgetFormerAgents(ctx, snapshot, change), s.forgetFormerQueues(ctx, snapshot, change))
	}
	change, err := s.datingNamesakes(ctx, change)
	if err != nil {
		return api.Changed{}, err
	}
	if change.CheckForward = routing.DeadEnd; change.By != "" {
		change.CheckForward = routing.DeadEndToTenant
	}
	outcome, err := s.Provisioning.Apply(ctx, change, options)
	if err == nil && outcome.Diff.Deleted > 0 {
		err = s.revokeStoredOrphans(ctx, store.Query{Key: tokenPrefix, Prefix: true})
	}
	changed := api.Changed{Version: uint64(outcome.Version), Diff: outcome.Diff}
	if err != nil || options.DryRun {
		return changed, err
	}
	ctx, cancel := context.WithTimeout(ctx, spreadTimeout)
	defer cancel()
	view, err := s.peers.freshView(ctx)
	if err != nil {
		return changed, err
	}
	request := api.Request{Path: "/v1/self", Query: url.Values{"provisioning": {strconv.FormatUint(changed.Version, 10)}}}
	servers := view.SortedServers()
	late := make([]error, len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		asking.Go(func() {
			for !s.View().Fenced(server.Incarnation) && s.peers.tell(ctx, server, request) != nil {
				if !clock.Pause(ctx, retryEvery) {
					late[i] = errors.New(string(server.Name))
					return
				}
			}
		})
	}
	asking.Wait()
	if err := errors.Join(late...); err != nil {
		return changed, refuse(http.StatusGatewayTimeout, "the change is stored, but these servers have not confirmed it:\n%v", err)
	}
	return changed, nil
}

// export answers with a stream, since the provisioning may be more than the node could hold a second time.
func (s *provisioningAPI) export(complete bool) func(context.Context, *Command) (*huma.StreamResponse, error) {
	return func(ctx context.Context, in *Command) (*huma.StreamResponse, error) {
		snapshot, err := s.latest(ctx)
		if err = cmp.Or(err, in.mayServe(s.View().Level)); err != nil {
			return nil, err
		}
		shown := func(tenant directory.Tenant) directory.Tenant { return shownTo(ctx, tenant).(directory.Tenant) }
		return &huma.StreamResponse{Body: func(call huma.Context) {
			call.SetHeader("Content-Type", "application/json")
			call.SetStatus(http.StatusOK)
			if snapshot.WriteExport(call.BodyWriter(), complete, shown) != nil {
				panic(http.ErrAbortHandler) // The client has gone.
			}
		}}, nil
	}
}

func (s *provisioningAPI) latest(ctx context.Context) (*directory.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.Provisioning.Latest(ctx)
}

// knownTenant accepts "", which stands for all tenants.
func (s *provisioningAPI) knownTenant(ctx context.Context, name string) error {
	if name == "" {
		return nil
	}
	snapshot, err := s.latest(ctx)
	if err != nil {
		return err
	}
	return requireTenant(snapshot, name)
}

func requireTenant(snapshot *directory.Snapshot, name string) error {
	if _, exists := snapshot.Tenant(name); !exists {
		return refuse(http.StatusNotFound, "there is no tenant %q", name)
	}
	return nil
}
