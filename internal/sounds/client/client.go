// Package client is any node's way to the sound that members keep. It writes to every member, and waits for a majority.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sounds"
	"stayline/internal/store"
	"stayline/internal/store/probe"
)

const (
	// connections bounds the requests in flight to one member in each lane. More wait, for as long as their patience.
	connections = 64
	patience    = 5 * time.Second
	// slowestRate, in bytes a second, adds to the patience for a file.
	slowestRate = 1 << 20
	// ChunksPatience lets a member send all the chunks of the longest file at that rate.
	ChunksPatience = patience + time.Duration(sounds.MaxSamples)*time.Second/slowestRate
	// stragglerWait is how long a reader of chunks waits for the other members once a majority have answered, and differ.
	stragglerWait = 2 * time.Second
	askNextAfter  = 300 * time.Millisecond
)

// Config is what a Client needs.
type Config struct {
	Probe *probe.Client
	// Self is this node. If it is a member, what it has itself is not fetched from the others.
	Self cluster.Member
	// Members returns those that are listed, of which a write needs a majority.
	Members func() []cluster.Member
	// Alive reports whether a member has answered lately. It only decides who is asked first, and who is waited for.
	Alive func(cluster.Member) bool
	// Level returns the cluster's. Nil stands for the highest.
	Level func() level.Level
	// Awaited, which may be nil, reports whether a server has said that some of a call's sound waits on it.
	Awaited func(context.Context, ident.CallID) bool
}

// Client implements sounds.Store.
type Client struct {
	Config
	ctx   context.Context
	lanes lanes
}

// lanes gives each kind of request connections of its own, so that those which wait hold up no other kind.
type lanes struct{ appends, drafts, puts, gets, fetches, inquiries *probe.Client }

var _ sounds.Store = (*Client)(nil)

// New returns a client whose requests end with ctx at the latest.
func New(ctx context.Context, cfg Config) *Client {
	lane := func() *probe.Client {
		own := cfg.Probe.Wide(connections)
		context.AfterFunc(ctx, own.Close)
		return own
	}
	cfg.Probe = lane()
	return &Client{cfg, ctx, lanes{lane(), lane(), lane(), lane(), lane(), lane()}}
}

func patienceFor(file sounds.File) time.Duration {
	return patience + time.Duration(file.Samples)*time.Second/slowestRate
}

type answer[A any] struct {
	member cluster.Member
	value  A
	err    error
}

// ask sends a request in the background. The channel must have room for the answer. Ending ctx early costs
// the connection, and so a handshake.
func ask[R, A any](ctx context.Context, lane *probe.Client, method probe.Method[R, A], member cluster.Member, wait time.Duration, request R, answers chan<- answer[A]) {
	go func() { answers <- call(ctx, lane, method, member, wait, request) }()
}

func call[R, A any](ctx context.Context, lane *probe.Client, method probe.Method[R, A], member cluster.Member, wait time.Duration, request R) answer[A] {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	value, err := method.Call(ctx, lane, member.Endpoint, request)
	return answer[A]{member, value, err}
}

func (c *Client) reached(wanted level.Level) bool { return c.Level == nil || c.Level() >= wanted }

func noMajority(failures []error) error {
	return errors.Join(append([]error{errors.New("no majority of members serves sound")}, failures...)...)
}

// write goes on after it has returned, so that the slower members get their copies too.
func (c *Client) write(ctx context.Context, send func(cluster.Member) error) error {
	members := c.Members()
	answers, needed := make(chan answer[Done], len(members)), store.Majority(len(members))
	for _, member := range members {
		go func() { answers <- answer[Done]{member: member, err: send(member)} }()
	}
	var failures []error
	for stored := 0; stored < needed; {
		if len(members)-len(failures) < needed {
			return noMajority(failures)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case a := <-answers:
			if a.err != nil {
				failures = append(failures, a.err)
			} else {
				stored++
			}
		}
	}
	return nil
}

// Put implements media.Files.
func (c *Client) Put(ctx context.Context, chunk media.Chunk) error {
	id, ok := sounds.ParseID(chunk.File)
	if !ok || !sounds.ChunkOf(chunk).Fits() {
		return fmt.Errorf("%q at %d is no part of a recording", chunk.File, chunk.Offset)
	}
	if len(chunk.Audio) == 0 && c.Level != nil && c.Level() < level.Three { // That level added the end mark.
		return nil
	}
	return c.write(ctx, func(to cluster.Member) error {
		return call(c.ctx, c.lanes.appends, AskAppend, to, patience, Appending{id, sounds.ChunkOf(chunk)}).err
	})
}

// Read implements media.Files.
func (c *Client) Read(ctx context.Context, _, name string) ([]byte, error) {
	if file, ok := sounds.ParseName(name); ok {
		return c.Load(ctx, file)
	}
	if id, ok := sounds.ParseID(name); ok {
		return c.Join(ctx, id)
	}
	return nil, fmt.Errorf("%q names no recording", name)
}

// Seal implements sounds.Store.
func (c *Client) Seal(ctx context.Context, id sounds.ID) (sounds.File, error) {
	chunks, err := c.Chunks(ctx, id)
	audio := sounds.Join(chunks)
	if err != nil || len(audio) == 0 {
		return sounds.File{}, cmp.Or(err, sounds.ErrEmpty)
	}
	if err := c.checkWhole(ctx, id, chunks); err != nil {
		return sounds.File{}, err
	}
	file := sounds.NewFile(id, audio)
	if c.reached(level.Five) {
		file.End = sounds.EndOf(chunks)
	}
	return file, c.Save(ctx, file, audio)
}

// checkWhole returns sounds.ErrLacking if a server that was lost has taken more of a message with it than a takeover may cost.
func (c *Client) checkWhole(ctx context.Context, id sounds.ID, chunks []sounds.Chunk) error {
	if start, between := sounds.Unaccounted(chunks); start <= sounds.UsualStart && between <= media.ChunkTime {
		return nil
	}
	if c.reached(level.Five) { // Every server then marks its silences.
		silences, err := c.Chunks(ctx, sounds.ID{Call: id.Call, Take: id.Take, Part: media.SilencesPart})
		if err != nil {
			return err
		} else if sounds.Broken(chunks, silences) {
			return sounds.ErrLacking
		}
	}
	for began := time.Now(); c.Awaited != nil && c.Awaited(ctx, id.Call); { // A server that lives withdraws its note a moment after its last chunk.
		if time.Since(began) > stragglerWait || !clock.Pause(ctx, askNextAfter) {
			return sounds.ErrLacking
		}
	}
	return nil
}

// Sealer implements sounds.Sealer.
func (c *Client) Sealer(id sounds.ID, done func(sounds.File, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(c.ctx, media.StoreTime)
		defer cancel()
		done(c.Seal(ctx, id))
	}()
}

// Save returns once a majority have the file on disk. Its draft must have been committed.
func (c *Client) Save(ctx context.Context, file sounds.File, audio []byte) error {
	return c.write(ctx, func(to cluster.Member) error { return c.put(to, file, audio) })
}

func (c *Client) put(to cluster.Member, file sounds.File, audio []byte) error {
	return call(c.ctx, c.lanes.puts, AskPut, to, patienceFor(file), Putting{file, audio}).err
}

// Make is Save for a part of a call's recording. Only a member whose own chunks do not give the file is sent it.
func (c *Client) Make(ctx context.Context, making Making, audio []byte) error {
	return c.write(ctx, func(to cluster.Member) error {
		if c.reached(level.Four) {
			made := call(c.ctx, c.lanes.puts, AskMake, to, patienceFor(making.File), making)
			if made.err != nil || made.value.Stored {
				return made.err
			}
		}
		return c.put(to, making.File, audio)
	})
}

// Join returns what has been recorded so far.
func (c *Client) Join(ctx context.Context, id sounds.ID) ([]byte, error) {
	chunks, err := c.Chunks(ctx, id)
	if audio := sounds.Join(chunks); len(audio) > 0 || err != nil {
		return audio, err
	}
	return nil, sounds.ErrEmpty
}

// Chunks returns a recording's, some of them more than once. Any majority has every chunk unless one of their disks was replaced
// meanwhile, so it hears the other live members too unless that majority agree. One that is still copying is no part of it.
func (c *Client) Chunks(ctx context.Context, id sounds.ID) ([]sounds.Chunk, error) {
	waiting := slices.Clone(c.Members())
	answers, needed := make(chan answer[Recorded], len(waiting)), store.Majority(len(waiting))
	c.askChunks(waiting, id, answers)
	var chunks []sounds.Chunk
	var sizes []int // Of the answers that are not partial.
	var answered int
	var failures []error
	var enough <-chan time.Time
	for len(waiting) > 0 && answered+len(waiting) >= needed {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-enough:
			waiting = nil
		case <-time.After(askNextAfter): // One that is awaited may have died.
		case a := <-answers:
			if waiting = slices.DeleteFunc(waiting, func(m cluster.Member) bool { return m == a.member }); a.err != nil {
				failures = append(failures, a.err)
			} else if chunks, answered = append(chunks, a.value.Chunks...), answered+1; !a.value.Partial {
				sizes = append(sizes, a.value.Size())
			}
		}
		agreed := len(sizes) >= needed && slices.Min(sizes) == slices.Max(sizes) && sizes[0] > 0
		if agreed || answered >= needed && !slices.ContainsFunc(waiting, c.Alive) {
			break
		}
		if enough == nil && len(sizes) >= needed {
			enough = time.After(stragglerWait)
		}
	}
	if answered < needed {
		return nil, noMajority(failures)
	}
	return chunks, nil
}

// askChunks asks the node's own member first, and the others only for what that lacks.
func (c *Client) askChunks(members []cluster.Member, id sounds.ID, answers chan answer[Recorded]) {
	has, asksOwn := Having{ID: id}, slices.Contains(members, c.Self) && c.reached(level.Four)
	if asksOwn {
		ask(c.ctx, c.lanes.drafts, AskChunks, c.Self, ChunksPatience, id, answers)
		select {
		case own := <-answers:
			has.Add(own.value.Chunks)
			answers <- own
		case <-time.After(stragglerWait):
		}
	}
	for _, member := range members {
		if !asksOwn {
			ask(c.ctx, c.lanes.drafts, AskChunks, member, ChunksPatience, id, answers)
		} else if member != c.Self {
			ask(c.ctx, c.lanes.drafts, AskOthers, member, ChunksPatience, has, answers)
		}
	}
}

// Agree reports whether a majority of some members answer an inquiry within a second, and as wanted.
func (c *Client) Agree(members []cluster.Member, inquiry Inquiry, wanted func(Standing) bool) bool {
	answers, needed := make(chan answer[Standing], len(members)), store.Majority(len(members))
	for _, member := range members {
		ask(c.ctx, c.lanes.inquiries, AskStanding, member, time.Second, inquiry, answers)
	}
	for range members {
		if a := <-answers; a.err == nil && wanted(a.value) {
			if needed--; needed == 0 {
				return true
			}
		}
	}
	return false
}
