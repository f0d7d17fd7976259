package admin

import (
	"testing"

	"stayline/internal/records"
)

func TestAQueuesExtensionFindsItsOutsideCalls(t *testing.T) {
	r := records.Record{From: "+12025550177", To: "+12025550199", Queues: []records.Visit{{Queue: "600"}}}
	if !search("600").inRecord(&r) || search("601").inRecord(&r) {
		t.Error("a record is not found by the queues that it was in")
	}
}
