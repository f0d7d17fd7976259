package api

import (
	"fmt"
	"time"

	"stayline/internal/base/ident"
)

// Trouble is something that a node has found wrong with itself or its links in the last minute.
type Trouble struct {
	Node     ident.NodeName `json:"node"`
	Kind     string         `json:"kind" doc:"Its name, as in the metric stayline_trouble."`
	Detail   string         `json:"detail"`
	Since    time.Time      `json:"since"`
	LastSeen time.Time      `json:"last_seen"`
}

func (t Trouble) String() string {
	return fmt.Sprintf("%s has the trouble %s, last seen at %s UTC: %s", t.Node, t.Kind, t.LastSeen.UTC().Format(time.TimeOnly), t.Detail)
}
