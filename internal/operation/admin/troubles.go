package admin

import (
	"fmt"

	"stayline/internal/operation/admin/api"
)

// troubles lists this node's own.
func (s *selfAPI) troubles() (troubles []api.Trouble) {
	for _, t := range s.Troubles.Current() {
		troubles = append(troubles, api.Trouble{Node: s.Node.Name, Kind: string(t.Kind), Detail: t.Detail, Since: t.Since.UTC(), LastSeen: t.Last.UTC()})
	}
	return troubles
}

// troublesOf gathers what the nodes say of themselves.
func troublesOf(nodes []api.Node) (troubles []api.Trouble) {
	for _, node := range nodes {
		if node.Self != nil {
			troubles = append(troubles, node.Self.Troubles...)
		}
	}
	return troubles
}

func troubleWarnings(s api.Status) (warnings []string) {
	for _, t := range s.Troubles {
		warnings = append(warnings, t.String()+".")
	}
	for _, node := range s.Nodes {
		if node.Alive && node.Self == nil {
			warnings = append(warnings, fmt.Sprintf("%s holds its lease, but did not answer at %s: it is busy, or that port is blocked.", node.Name, node.Admin))
		}
	}
	return warnings
}
