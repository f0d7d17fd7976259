package admin

import (
	"context"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
)

// routes lists the whole API, and returns it with its description.
func (s *service) routes(r router) (http.Handler, *huma.OpenAPI) {
	handle(r, route{pattern: "GET /healthz", summary: "Check that the process answers", access: anyone}, s.self.health)
	handle(r, route{pattern: "GET /readyz", summary: "Check that the node reaches the store, votes if it is a member, and takes calls if it is a server", access: anyone}, s.self.ready)
	register(r, route{pattern: "GET /metrics", summary: "Get the node's metrics in Prometheus format", also: api.ScopeMetrics}, plain(metrics(s.self)))
	handle(r, route{pattern: "GET /v1/openapi.json", summary: "Get this description", access: tenants}, func(context.Context, *none) (any, error) {
		return r.api.OpenAPI(), nil
	})

	handle(r, route{pattern: "GET /v1/status", summary: "List the nodes and what they hold"}, s.status.status)
	handle(r, route{pattern: "GET /v1/service", summary: "Check that the cluster carries calls", access: tenants, also: api.ScopeWallboard}, s.status.service)
	handle(r, route{pattern: "POST /v1/nodes/{name}/drain", summary: "Drain a node and get what it still holds; repeat until that is nothing"}, s.drain.drain)
	handle(r, route{pattern: "POST /v1/drain", summary: "Begin to drain the servers of a site or rack together, and get their names"}, s.drain.drainPlace)
	handle(r, route{pattern: "POST /v1/upgrade/finish", summary: "Raise the cluster's level once every node is upgraded; there is no way back", access: secret}, s.upgrade.finish)
	handle(r, route{pattern: "GET /v1/takeovers", summary: "List recent takeovers"}, s.history.takeovers)
	handle(r, route{pattern: "GET /v1/outages", summary: "List recent times in which a server could not work and was not replaced"}, s.history.outages)
	register(r, route{pattern: "GET /v1/history", summary: "Follow every change of ownership, one JSON object a line", timeout: -1}, s.history.history)

	handle(r, route{pattern: "GET /v1/calls", summary: "List live calls", access: tenants}, s.calls.listCalls)
	handle(r, route{pattern: "GET /v1/calls/{id}", summary: "Get a live call", access: tenants}, s.calls.getCall)
	handle(r, route{pattern: "DELETE /v1/calls/{id}", summary: "Hang up a call", access: tenants}, s.calls.hangUp)
	handle(r, route{pattern: "GET /v1/calls/{id}/trace", summary: "Get a live or ended call's owners and SIP messages"}, s.calls.trace)

	handle(r, route{pattern: "GET /v1/registrations", summary: "List registrations", access: tenants}, s.registrations.listRegistrations)

	handle(r, route{pattern: "GET /v1/records", summary: "List call records in order of end time", access: tenants}, s.records.listRecords)
	handle(r, route{pattern: "GET /v1/records/packed", summary: "List call records as they are stored, for this build's own commands", access: tenants}, s.records.listPacked)
	handle(r, route{pattern: "GET /v1/records/complete", summary: "Get the time up to which the records are complete", access: tenants}, s.records.completeness)
	handle(r, route{pattern: "GET /v1/records/refused", summary: "List the call records that the webhook refused"}, s.records.listRefused)
	handle(r, route{pattern: "POST /v1/records/refused/{id}/resend", summary: "Send a refused record again; it has been taken once it is not listed"}, s.records.resendRefused)
	register(r, route{pattern: "GET /v1/records.csv", summary: "Get call records as one CSV file", access: tenants, timeout: -1}, s.records.recordsCSV)
	register(r, route{pattern: "POST /v1/records", summary: "Add call records from a backup", access: secret, timeout: changeTimeout, maxBody: maxRestoreBytes}, s.records.restoreRecords)
	handle(r, route{pattern: "PUT /v1/restore", summary: "Say which backup is being restored; a cluster takes only one", access: secret}, s.provisioning.markRestore)
	handle(r, route{pattern: "GET /v1/identity", summary: "Get what tells this cluster from one with another secret"}, s.self.identity)

	handle(r, route{pattern: "GET /v1/members", summary: "List the store's members"}, s.members.listMembers)
	register(r, route{pattern: "PUT /v1/members/{name}", summary: "Let a member that was removed join again"}, s.members.admitMember)
	register(r, route{pattern: "DELETE /v1/members/{name}", summary: "Start to remove a member; it has gone once it is not listed"}, s.members.retireMember)

	handle(r, route{pattern: "POST /v1/changes", summary: "Change any amount of provisioning at once", timeout: changeTimeout, maxBody: maxChangeBytes}, s.provisioning.change)
	register(r, route{pattern: "GET /v1/export", summary: "Get the provisioning, without secrets or music", timeout: changeTimeout}, s.provisioning.export(false))
	register(r, route{pattern: "GET /v1/export/complete", summary: "Get the provisioning with hashes, trunks' passwords and music", access: secret, timeout: changeTimeout}, s.provisioning.export(true))
	described := r.api.OpenAPI()
	file := described.Components.Schemas.Schema(reflect.TypeFor[directory.File](), true, "")
	for _, path := range []string{"/v1/export", "/v1/export/complete"} {
		described.Paths[path].Get.Responses["200"].Content = map[string]*huma.MediaType{"application/json": {Schema: file}}
	}
	handle(r, route{pattern: "GET /v1/warnings", summary: "List what is provisioned in a way that is unlikely to be meant"}, s.provisioning.provisioningWarnings)
	provisioningRoutes(r, s.provisioning)
	queueRoutes(r, s.queues)
	voicemailRoutes(r, s.voicemail)
	roomRoutes(r, roomsAPI{s.calls})
	recordingRoutes(r, s)
	eventRoutes(r, s)
	controlRoutes(r, s.calls)

	handle(r, route{pattern: "GET /v1/token", summary: "Get what the caller's token may do", access: bearers}, func(ctx context.Context, _ *none) (api.Grant, error) {
		return grantOf(ctx), nil
	})
	handle(r, route{pattern: "GET /v1/tokens", summary: "List issued tokens"}, s.tokens.listTokens)
	handle(r, route{pattern: "POST /v1/tokens", summary: "Issue a token", access: secret}, s.tokens.issueToken)
	handle(r, route{pattern: "DELETE /v1/tokens/{name}", summary: "Revoke a token", access: secret}, s.tokens.revokeToken)

	handle(r, route{pattern: "GET /v1/self", summary: "Describe the node that answers"}, s.self.self)
	handle(r, route{pattern: "DELETE /v1/self/calls/{id}", summary: "Hang up a call that the answering node owns"}, s.self.hangUpHere)
	handle(r, route{pattern: "POST /v1/self/calls/{id}/orders", summary: "Give an order to a call that the answering node owns"}, s.self.orderHere)
	handle(r, route{pattern: "GET /v1/self/calls/{id}/messages", summary: "Get a call's SIP messages at the answering node"}, s.self.messagesHere)
	register(r, route{pattern: "GET /v1/self/profiles/{kind}", summary: "Get a profile of the answering node, for `go tool pprof`", timeout: time.Minute}, profile)
	pageRoutes(r, s.self)
	return r.mux, r.api.OpenAPI()
}

// plain makes an operation of an ordinary handler.
func plain(handler http.Handler) func(context.Context, *none) (*huma.StreamResponse, error) {
	return func(context.Context, *none) (*huma.StreamResponse, error) {
		return &huma.StreamResponse{Body: func(call huma.Context) {
			request, writer := humago.Unwrap(call)
			handler.ServeHTTP(writer, request)
		}}, nil
	}
}
