package ledger

import (
	"reflect"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
)

// Command is a change of the ledger, with an answer of type A. Commands are passed as pointers.
type Command[A any] interface {
	coded
	// apply may keep the command. by is 0 outside a session.
	apply(s *State, by ident.Incarnation) A
}

// Query is a question to the ledger, with an answer of type A. Queries are passed as pointers.
type Query[A any] interface {
	coded
	answer(s *State) A
}

// Done answers a command that has nothing to tell.
type Done struct{}

func (*Done) code(*coder) {}

// kind is one type of command or query.
type kind struct {
	fresh func() coded
	run   func(s *State, by ident.Incarnation, request coded) coded
	// early requests are served before Open.
	early bool
}

// A request begins with its place in one of these lists. Logs on disk hold commands, so a new one goes at the end,
// and has a method Since.
var (
	commands = []kind{
		command[Save, Saved](), command[Claim, Claimed](), command[Fence, Fenced](), command[Alive, Done](),
		command[Hold, Done](), command[Bind, Bound](), command[Dismiss, Done](),
		command[AddRecords, Added](), command[Trim, Done](), command[GiveUp, Done](),
		early(command[Import, Done]()), early(command[Open, Done]()),
		command[PutNote, Noted](), early(command[Raise, Done]()),
		command[Commit, Committed](),
		command[Supersede, Committed](),
		command[Admit, Committed](),
	}
	queries = []kind{
		query[FindCall, Head](), query[GetCall, CallPage](), query[FindTakers, Takers](), query[ListShare, Share](), query[ListCalls, CallPage](),
		query[GetPhone, Phone](), query[ListPhones, PhonePage](), query[ListNotices, Notices](),
		query[ListChanges, Changes](), query[FindOldest, Oldest](), query[Count, Census](), early(query[GetStatus, Status]()),
		query[ListNotes, NotePage](), query[GetBacklog, Backlog](),
		query[FindNotes, FoundNotes](),
		query[ListWaiting, Waiting](), query[Survey, Surveyed](), query[Tally, Tallied](),
		query[ListDealt, Share](),
	}
	tags = tagsOf(commands, queries)
)

func command[C, A any, PC interface {
	*C
	Command[A]
}, PA pointerTo[A]]() kind {
	return kind{
		fresh: func() coded { return PC(new(C)) },
		run:   func(s *State, by ident.Incarnation, request coded) coded { return PA(new(request.(PC).apply(s, by))) },
	}
}

func query[Q, A any, PQ interface {
	*Q
	Query[A]
}, PA pointerTo[A]]() kind {
	return kind{
		fresh: func() coded { return PQ(new(Q)) },
		run:   func(s *State, _ ident.Incarnation, request coded) coded { return PA(new(request.(PQ).answer(s))) },
	}
}

// sinceOf returns the level that a request needs.
func sinceOf(request coded) level.Level {
	if newer, is := request.(interface{ Since() level.Level }); is {
		return newer.Since()
	}
	return level.Base
}

func early(k kind) kind {
	k.early = true
	return k
}

func tagsOf(lists ...[]kind) map[reflect.Type]uint8 {
	tags := map[reflect.Type]uint8{}
	for _, kinds := range lists {
		for i, k := range kinds {
			tags[reflect.TypeOf(k.fresh())] = uint8(i)
		}
	}
	return tags
}

func appendRequest(data []byte, request coded) []byte {
	c := coder{data: append(data, tags[reflect.TypeOf(request)])}
	request.code(&c)
	return c.data
}

// request is a command or query that has been read.
type request struct {
	*kind
	value coded
	// Below this level it is refused, along with the rest of its batch.
	since level.Level
}

// readRequests reads to the end of the input.
func readRequests(c *coder, kinds []kind) (all []request, _ error) {
	for len(c.data) > 0 {
		tag := int(c.take(1)[0])
		if tag >= len(kinds) {
			return nil, errMalformed
		}
		value := kinds[tag].fresh()
		value.code(c)
		all = append(all, request{&kinds[tag], value, sinceOf(value)})
	}
	return all, c.finish()
}

// Inspect answers a query from a member's own copy, which may be behind. The answer must not be changed.
func Inspect[A any](s *State, q Query[A]) A { return q.answer(s) }
