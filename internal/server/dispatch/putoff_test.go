package dispatch

import (
	"testing"

	"stayline/internal/base/ident"
	"stayline/internal/call/queue"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

func TestACallbackThatIsPutOffHoldsNobodyUp(t *testing.T) {
	c := newCentre(t, directory.Queue{Agents: agents(0, 1)})
	putOff := func(name string, until int64) {
		value := notes.Rest{Until: until}.Value()
		c.commit(ledger.Call{ID: ident.CallID(name + string(value))}, notes.Txn{Put: []notes.Note{{Key: notes.PutOffKey(name), Value: value}}})
	}
	first := c.join("!first", "600", queue.Ordinary)
	c.join("!second", "600", queue.Ordinary)
	c.join("!third", "600", queue.Ordinary)
	c.join("waiting", "600", queue.Ordinary)
	putOff(string(first), now+1)
	c.expect("!second 0")
	putOff(acme.Line("600"), now+1)
	c.expect("waiting 0")
	putOff(acme.Line("600"), now)
	putOff(string(first), now)
	c.expect("!first 0")
}
