package api

import "stayline/internal/provision/directory"

// Target is a destination inside a tenant.
type Target struct {
	Destination directory.Destination `json:"destination"`
	Kind        string                `json:"kind" enum:"phone,group,menu,queue,room,mailbox"`
	Name        string                `json:"name,omitempty"`
}
