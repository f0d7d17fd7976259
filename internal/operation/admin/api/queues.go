package api

import (
	"context"
	"net/http"
	"net/url"

	"stayline/internal/call/queue"
)

// AgentChange sets an agent's status in all its queues.
type AgentChange struct {
	Status queue.Status `json:"status" enum:"in,out,paused" required:"true"`
}

// SetAgent logs an agent in or out, or pauses it.
func (c *Client) SetAgent(ctx context.Context, tenant, agent string, status queue.Status) error {
	return c.Do(ctx, Request{Method: http.MethodPut, Path: "/v1/tenants/" + url.PathEscape(tenant) + "/agents/" + url.PathEscape(agent), Body: AgentChange{status}}, nil)
}
