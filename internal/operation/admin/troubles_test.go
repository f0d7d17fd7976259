package admin

import (
	"slices"
	"strings"
	"testing"
)

func TestStatusNamesAnotherNodesTrouble(t *testing.T) {
	h := newHarness(t)
	h.nodes[2].troubles.Raise("starved", "its audio waits 200 ms for a core")
	h.eventually("the status names the trouble", func() bool {
		status := must(h.client.Status(t.Context()))
		named := func(warning string) bool { return strings.HasPrefix(warning, "s3 has the trouble starved") }
		return len(status.Troubles) == 1 && status.Troubles[0].Node == "s3" && slices.ContainsFunc(status.Warnings, named)
	})
}
