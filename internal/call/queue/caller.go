package queue

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/call/wiretime"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

const (
	// firstAnnouncement leaves the time for an agent who is free to be found.
	firstAnnouncement = 2 * time.Second
	// callbackEvery is how often a queue that tells no positions offers a call-back.
	callbackEvery = 60 // Seconds.
	callbackKey   = "1"
	// lookEvery is how soon a caller notices that its queue has been changed or deleted.
	lookEvery = time.Minute
	// settleTime lets the audio of a caller who is turned away start first.
	settleTime = 500 * time.Millisecond
)

// Caller keeps one in a queue until an agent answers. It reads the directory at each step.
type Caller struct {
	Queue string `cbor:"1,keyasint"`
	// Dialled is the public number that led here, and Label what agents are shown for it.
	Dialled string `cbor:"2,keyasint,omitempty"`
	Label   string `cbor:"3,keyasint,omitempty"`

	Joined     time.Time `cbor:"4,keyasint,omitzero"`
	Ticket     Ticket    `cbor:"5,keyasint,omitempty"`
	AnnounceAt time.Time `cbor:"6,keyasint,omitzero"`
	// Offer is set from a hint until its agents have been given up. Claimed says that the ledger has been asked for them.
	Offer   *Hint `cbor:"7,keyasint,omitempty"`
	Claimed bool  `cbor:"8,keyasint,omitempty"`
	// Outcome is set once the caller has left the line without an agent, which was at Left.
	Outcome records.Outcome `cbor:"9,keyasint,omitempty"`
	Left    time.Time       `cbor:"10,keyasint,omitzero"`
}

// Waits reports whether there is a caller, and it is in the line or about to be.
func (c *Caller) Waits() bool { return c != nil && c.Outcome == "" }

// Take reports whether the caller acts on a hint. Its script must then be cut short.
func (c *Caller) Take(hint Hint) bool {
	if !c.Waits() || c.Offer != nil || hint.Ticket != c.Ticket {
		return false
	}
	c.Offer, c.Claimed = &hint, false
	return true
}

// TurnedAway reports whether there is a caller, and it has found the queue full.
func (c *Caller) TurnedAway() bool { return c != nil && c.Outcome != "" && c.Ticket == "" }

// HandOver returns the program of another call that is to have the caller's place, or nil if there is none. The stay is then
// that call's alone, which must be saved together with the end of this one's script.
func (c *Caller) HandOver() *Caller {
	if !c.Waits() || c.Ticket == "" {
		return nil
	}
	heir := &Caller{Queue: c.Queue, Dialled: c.Dialled, Label: c.Label, Joined: c.Joined, Ticket: c.Ticket}
	c.Joined = time.Time{}
	return heir
}

// Next implements script.Program.
func (c *Caller) Next(w script.World, last script.Outcome) []script.Verb {
	q, exists := w.Directory.Queue(w.Tenant, c.Queue)
	switch {
	case last.Of == script.Starts:
		return []script.Verb{script.Accept()}
	case last.Of == script.Accepts:
		return []script.Verb{c.join(w, q)}
	case c.Outcome != "":
		return dismiss(last.Failure)
	case c.Ticket == "" && !last.Result.Done:
		turnedAway := notes.Txn{Add: count(notes.TenantOf(w.Directory, w.Tenant), c.Queue, Joined, records.Overflowed)}
		return append([]script.Verb{script.Commit(turnedAway), script.Wait(settleTime)}, c.overflow(w, q, routing.Busy)...)
	case last.Of == script.Commits && !last.Result.Done && c.Offer == nil: // The place that was handed over could not be had.
		c.Ticket = ""
		return []script.Verb{c.join(w, q)}
	}
	c.Ticket = cmp.Or(c.Ticket, Ticket(last.Result.Held))
	if !exists || w.Line.Spent || txn.Due(c.limit(q), w.Now) {
		tenant, _ := c.Ticket.Queue()
		leaves := notes.Txn{Release: w.Held, Add: count(tenant, c.Queue, records.Overflowed)}
		if last.Of == script.Offers {
			leaves.Put = c.Offer.miss(w, last.Failure).Txn.Put
		}
		return append([]script.Verb{script.Commit(leaves)}, c.overflow(w, q, routing.NoAnswer)...)
	}
	if c.Offer != nil {
		return c.offer(w, q, last)
	}
	return c.wait(w, q, last)
}

// Complete implements script.Program.
func (*Caller) Complete(script.World, string) bool { return true }

func (c *Caller) join(w script.World, q directory.Queue) script.Verb {
	tenant, rank := notes.TenantOf(w.Directory, w.Tenant), Ordinary
	if slices.Contains(q.PriorityNumbers, c.Dialled) || slices.Contains(q.PriorityNumbers, w.Shown.Visible()) {
		rank = Preferred
	}
	if c.AnnounceAt = w.Now.Add(firstAnnouncement); c.Ticket != "" {
		c.Ticket = c.Ticket.raisedTo(rank)
		return script.Commit(notes.Txn{Hold: []string{string(c.Ticket)}}).Thrift()
	}
	c.Joined = w.Now
	txn := notes.Txn{Hold: []string{nextTicket(tenant, c.Queue, rank, w.Now)}, Add: count(tenant, c.Queue, Joined)}
	if q.MaxWaiting > 0 {
		txn.If = []notes.Condition{{Key: notes.HoldKey(tenant.Line(c.Queue)), Test: notes.Fewer, N: int64(q.MaxWaiting)}}
	}
	return script.Commit(txn).Thrift()
}

// limit is when the caller has waited long enough; zero for never.
func (c *Caller) limit(q directory.Queue) time.Time {
	if q.MaxWaitSeconds == 0 {
		return time.Time{}
	}
	return c.Ticket.Joined().Add(time.Duration(q.MaxWaitSeconds) * time.Second)
}

func (c *Caller) offer(w script.World, q directory.Queue, last script.Outcome) []script.Verb {
	switch hint := c.Offer; {
	case !c.Claimed:
		c.Claimed = true
		return []script.Verb{hint.claim()}
	case last.Result.Done:
		return []script.Verb{hint.offer(txn.Earliest(w.Now.Add(q.Ring()), c.limit(q)).Sub(w.Now))}
	case last.Of == script.Offers:
		c.Offer = nil
		return []script.Verb{hint.miss(w, last.Failure)}
	}
	c.Offer = nil
	return c.wait(w, q, last)
}

func (c *Caller) wait(w script.World, q directory.Queue, last script.Outcome) []script.Verb {
	var keys string
	var proposal media.Sounds
	request, callable := c.request(w)
	if q.Callback && callable {
		keys, proposal = callbackKey, spoken.CallbackOffer
	}
	switch {
	case last.Keys != "" && keys != "":
		c.Outcome, c.Left = records.AskedForCallback, w.Now
		return []script.Verb{script.Commit(request.replace(c.Ticket)), script.Mention(spoken.CallbackPromise + spoken.Goodbye), script.HangUp(routing.Completed)}
	case last.Of == script.Asks && !last.Failed():
		return []script.Verb{script.Mention(position(last.Count) + proposal)}
	case txn.Due(c.AnnounceAt, w.Now):
		c.AnnounceAt = time.Time{}
		if tenant, _ := c.Ticket.Queue(); q.AnnounceSeconds > 0 {
			return []script.Verb{script.Ask(script.Question{Count: &notes.Span{From: notes.HoldKey(tenant.Line(c.Queue)), To: notes.HoldKey(string(c.Ticket))}})}
		}
		if proposal != "" {
			return []script.Verb{script.Mention(proposal)}
		}
	}
	if c.AnnounceAt.IsZero() { // The time runs from the end of the last.
		c.AnnounceAt = w.Now.Add(time.Duration(cmp.Or(q.AnnounceSeconds, callbackEvery)) * time.Second)
	}
	return []script.Verb{script.WaitFor(keys, txn.Earliest(c.AnnounceAt, c.limit(q), w.Now.Add(lookEvery)).Sub(w.Now))}
}

func position(ahead int) media.Sounds {
	if ahead == 0 {
		return spoken.YouAreNext
	}
	return spoken.YouAreCaller + spoken.Number(ahead+1) + spoken.Pause
}

func (c *Caller) overflow(w script.World, q directory.Queue, cause routing.Failure) []script.Verb {
	if c.Outcome, c.Left, c.Offer = records.Overflowed, w.Now, nil; q.Overflow == "" {
		return dismiss(cause)
	}
	return []script.Verb{script.Dial(q.Overflow, "")}
}

func dismiss(cause routing.Failure) []script.Verb {
	return []script.Verb{script.Mention(spoken.Unavailable + spoken.Goodbye), script.HangUp(cause)}
}

// Answered returns what must be written with the save that connects the caller to an agent.
func (c *Caller) Answered(at wiretime.Time) notes.Txn {
	tenant, _ := c.Ticket.Queue()
	c.Outcome, c.Left = records.Answered, at.Earliest()
	waited := notes.Addend{Key: CountKey(tenant, c.Queue, Waited), N: c.Waited(c.Left).Milliseconds()}
	return notes.Txn{Add: append(count(tenant, c.Queue, records.Answered), waited)}
}

// Waited returns the length of the caller's wait, if its script ends at the given time.
func (c *Caller) Waited(until time.Time) time.Duration {
	return max(0, cmp.Or(c.Left, until).Sub(c.Joined))
}

// Visit returns the caller's line in the record but for that, if it has joined. It is for when its script ends.
func (c *Caller) Visit(tenant string) (records.Visit, bool) {
	if c == nil || c.Joined.IsZero() {
		return records.Visit{}, false
	}
	return records.Visit{Tenant: tenant, Queue: c.Queue, JoinedAt: c.Joined.UTC(), Outcome: cmp.Or(c.Outcome, records.Abandoned)}, true
}
