package voter

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"stayline/internal/base/codec"
	"stayline/internal/store/quorum"
	"stayline/internal/store/replica/wire"
)

// maxSteps bounds the messages that Raft takes under one holding of the lock.
const maxSteps = 64

var errStopped = errors.New("this member's part in the ledger does not run")

// Serve adds the ledger's paths to a member's probe port. running returns nil while no voter runs.
func Serve(mux *http.ServeMux, running func() *Voter) {
	for path, serve := range map[wire.Path]func(*Voter, context.Context, *wire.Conn) error{
		wire.PeerPath: (*Voter).servePeer, wire.SnapshotPath: (*Voter).serveSnapshot, wire.ClientPath: (*Voter).serveClient,
	} {
		mux.HandleFunc("GET "+string(path), func(w http.ResponseWriter, _ *http.Request) {
			v := running()
			if v == nil || path == wire.ClientPath && !v.serving.Load() {
				http.Error(w, errStopped.Error(), http.StatusServiceUnavailable)
				return
			}
			if conn, err := wire.Accept(w); err == nil && !v.spawn(func(ctx context.Context) {
				defer conn.Close()
				defer context.AfterFunc(ctx, conn.Close)()
				_ = serve(v, ctx, conn) // The other end connects again.
			}) {
				conn.Close()
			}
		})
	}
	wire.Poll.Serve(mux, func(ctx context.Context, query []byte) ([]byte, error) {
		v := running()
		if v == nil || !v.serving.Load() || !v.inTouch() {
			return nil, errStopped
		}
		ctx, cancel := context.WithTimeout(ctx, wire.PollFor)
		defer cancel()
		return v.config.State.poll(ctx, query), nil
	})
}

// ServeClients lets clients connect. Until then only members can.
func (v *Voter) ServeClients() { v.serving.Store(true) }

// inTouch reports whether the member votes, and leads or has just heard its leader.
func (c *core) inTouch() (inTouch bool) {
	c.drive(func(*raft.RawNode) {
		status := c.Status()
		_, votes := quorum.Find(quorum.Voters(status.Seats), c.self.ID)
		inTouch = votes && (status.Leader == c.self.ID || c.links.heardWithin(status.Leader, 6*Heartbeat))
	})
	return inTouch
}

// receive hands Raft another member's messages.
func (c *core) receive(from quorum.Seat, messages ...*raftpb.Message) {
	c.drive(func(node *raft.RawNode) {
		if slices.Contains(c.roll.Removed, from.ID) || c.stranger(from.ID) {
			return
		}
		for _, m := range messages {
			// One for another ID was meant for a disk that this member no longer has.
			if quorum.ID(m.GetTo()) == c.self.ID {
				c.links.open(from).heard = time.Now()
				c.hear(node, m)
			}
		}
	})
}

// stranger reports whether a sole voter has never seated a member. Its disk is then old, and Raft would take the two
// logs for one.
func (c *core) stranger(id quorum.ID) bool {
	if _, seated := quorum.Find(c.roll.Seats, id); seated {
		return false
	}
	voters := quorum.Voters(c.roll.Seats)
	return len(voters) == 1 && voters[0].ID == c.self.ID
}

// next reads a frame, and answers the echoes before it.
func next(conn *wire.Conn) (wire.Frame, error) {
	for {
		frame, err := conn.Read()
		if err != nil || frame.Kind != wire.Echo {
			return frame, err
		}
		if err := conn.Send(frame); err != nil {
			return frame, err
		}
	}
}

func readHello(conn *wire.Conn) (quorum.Seat, error) {
	frame, err := next(conn)
	if err != nil {
		return quorum.Seat{}, err
	}
	return codec.Decode[quorum.Seat](frame.Body)
}

func (v *Voter) servePeer(_ context.Context, conn *wire.Conn) error {
	from, err := readHello(conn)
	for messages := []*raftpb.Message(nil); err == nil; {
		var frame wire.Frame
		if frame, err = conn.Read(); err != nil {
			break
		}
		if m := new(raftpb.Message); frame.Kind == wire.Echo {
			err = conn.Send(frame)
		} else if err = proto.Unmarshal(frame.Body, m); err == nil {
			messages = append(messages, m)
		}
		if !conn.More() || len(messages) == maxSteps {
			v.receive(from, messages...)
			messages = slices.Delete(messages, 0, len(messages))
		}
	}
	return err
}

// serveSnapshot tells Raft of a snapshot only when its whole file is on the disk.
func (v *Voter) serveSnapshot(_ context.Context, conn *wire.Conn) error {
	from, err := readHello(conn)
	if err != nil {
		return err
	}
	frame, err := next(conn)
	m := &raftpb.Message{}
	if err = errors.Join(err, proto.Unmarshal(frame.Body, m)); err != nil {
		return err
	}
	// Its file would replace one of the same index, from what may be another history.
	if quorum.ID(m.GetTo()) != v.self.ID || v.Removed(from.ID) {
		return errStopped
	}
	if _, err := v.config.Disk.Snapshots.Receive(m.GetSnapshot().GetMetadata().GetIndex(), func(file io.Writer) error {
		for {
			chunk, err := next(conn)
			if err != nil || len(chunk.Body) == 0 {
				return err
			}
			if _, err := file.Write(chunk.Body); err != nil {
				return err
			}
		}
	}); err != nil {
		v.config.Log.Warn("the leader's snapshot of the ledger could not be stored", "err", err)
		return err
	}
	v.receive(from, m)
	_, err = next(conn) // The last echo, and the sender's closing.
	return err
}

// Removed reports whether an ID has lost its seat.
func (c *core) Removed(id quorum.ID) (removed bool) {
	c.drive(func(*raft.RawNode) { removed = slices.Contains(c.roll.Removed, id) })
	return removed
}
