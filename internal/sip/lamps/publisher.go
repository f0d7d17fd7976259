package lamps

import (
	"maps"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
)

const (
	// gatherTime lets one message carry the news of many calls.
	gatherTime = 2 * time.Millisecond
	// fullNews is about the bytes at which it leaves at once.
	fullNews = 64 << 10
	// recentFor outlasts a takeover, and the repeats of a NOTIFY that the lost server had under way.
	recentFor = 15 * time.Second
	// betweenOwners is how long a search waits for the next owner of a ringing call.
	betweenOwners = time.Second
)

// publisher shows the calls that this server owns to the servers that watch their tenants.
type publisher struct {
	loop  loop.Loop
	send  func(to ident.Incarnation, message Message)
	level level.Level

	calls    map[ident.CallID]Call
	byTenant map[string]map[ident.CallID]struct{}
	// left has the calls that were ringing when this server gave them up, oldest first, each for betweenOwners.
	left     []Call
	feeds    []*feed
	flushing loop.Timer
	// recent has the extensions, by tenant, whose calls changed in this period of recentFor and in the last.
	recent [2]map[string]map[string]struct{}
}

// feed is one watcher's session.
type feed struct {
	to      ident.Incarnation
	tenants map[string]struct{}
	next    news
	size    int // Of the calls in next.
	due     bool
}

func newPublisher(l loop.Loop, send func(ident.Incarnation, Message)) *publisher {
	p := &publisher{loop: l, send: send, calls: map[ident.CallID]Call{}, byTenant: map[string]map[ident.CallID]struct{}{}}
	p.forget()
	p.forget()
	loop.Every(l, recentFor, p.forget)
	loop.Every(l, heartbeatEvery, func() {
		for _, f := range p.feeds {
			p.flush(f)
		}
	})
	return p
}

func (p *publisher) forget() {
	p.recent[0], p.recent[1] = map[string]map[string]struct{}{}, p.recent[0]
}

func insert[K, V comparable](sets map[K]map[V]struct{}, key K, value V) {
	if sets[key] == nil {
		sets[key] = map[V]struct{}{}
	}
	sets[key][value] = struct{}{}
}

func (p *publisher) show(call Call) {
	old := p.calls[call.ID]
	delete(p.calls, call.ID)
	if call.Left && slices.ContainsFunc(old.Dialogs, Dialog.rings) {
		p.left = append(p.left, old)
		p.loop.After(betweenOwners, func() { p.left = p.left[1:] })
	}
	for _, d := range old.Dialogs {
		insert(p.recent[0], d.Phone.Tenant, d.Phone.Extension)
		if delete(p.byTenant[d.Phone.Tenant], call.ID); len(p.byTenant[d.Phone.Tenant]) == 0 {
			delete(p.byTenant, d.Phone.Tenant)
		}
	}
	for _, d := range call.Dialogs {
		p.calls[call.ID] = call
		insert(p.byTenant, d.Phone.Tenant, call.ID)
	}
	for _, f := range p.feeds {
		if slices.ContainsFunc(old.Dialogs, f.wants) || slices.ContainsFunc(call.Dialogs, f.wants) {
			p.add(f, call)
		}
	}
}

func (f *feed) wants(d Dialog) bool {
	_, wanted := f.tenants[d.Phone.Tenant]
	return wanted
}

func (p *publisher) add(f *feed, call Call) {
	f.next.Calls = append(f.next.Calls, level.Trim(p.level, call))
	if f.size += call.size(); f.size >= fullNews {
		p.flush(f)
	} else {
		p.flushSoon(f)
	}
}

// size estimates its bytes in a message. A call that rings a group has a dialog for each phone.
func (c Call) size() int {
	const fixed = 128
	size := fixed
	for _, d := range c.Dialogs {
		size += fixed + len(d.CallID) + len(d.PhoneTag) + len(d.Caller) + len(d.CallerName) + len(d.Groups)
	}
	return size
}

func (p *publisher) mailboxChanged(mailbox Phone) {
	for _, f := range p.feeds {
		if f.wants(Dialog{Phone: mailbox}) {
			f.next.Mailboxes = append(f.next.Mailboxes, mailbox)
			p.flushSoon(f)
		}
	}
}

func (p *publisher) flushSoon(f *feed) {
	if f.due = true; !p.flushing.Running() {
		p.flushing.Start(p.loop, gatherTime, func() {
			for _, f := range p.feeds {
				if f.due {
					p.flush(f)
				}
			}
		})
	}
}

func (p *publisher) flush(f *feed) {
	sent := f.next
	sent.Seq++
	f.next, f.size, f.due = news{Session: sent.Session, Seq: sent.Seq, Tenants: sent.Tenants}, 0, false
	p.send(f.to, Message{News: &sent})
}

// watch ignores a request that follows a lost one. The watcher sees that from the count of tenants, and begins anew.
func (p *publisher) watch(from ident.Incarnation, w watch) {
	i := slices.IndexFunc(p.feeds, func(f *feed) bool { return f.to == from })
	if i < 0 {
		i, p.feeds = len(p.feeds), append(p.feeds, &feed{to: from})
	}
	f := p.feeds[i]
	if w.Before == 0 && w.Session > f.next.Session {
		f.tenants, f.next = map[string]struct{}{}, news{Session: w.Session}
	}
	if w.Session != f.next.Session || w.Before != f.next.Tenants {
		return
	}
	for _, tenant := range w.Tenants {
		f.tenants[tenant] = struct{}{}
		for _, id := range slices.Sorted(maps.Keys(p.byTenant[tenant])) {
			p.add(f, p.calls[id])
		}
		for _, period := range p.recent {
			for _, extension := range slices.Sorted(maps.Keys(period[tenant])) {
				f.next.Recent = append(f.next.Recent, Phone{tenant, extension})
			}
		}
	}
	f.next.Tenants += len(w.Tenants)
	p.flush(f)
}

func (p *publisher) setView(view *cluster.View) {
	p.level = view.Level
	p.feeds = slices.DeleteFunc(p.feeds, func(f *feed) bool { return view.Fenced(f.to) })
}

func (p *publisher) answer(q question, former func(Dialog) bool) answer {
	best := answer{Ticket: q.Ticket}
	consider := func(call Call, left bool) {
		if i := slices.IndexFunc(call.Dialogs, q.Matches); i >= 0 && call.ID > q.After && !former(call.Dialogs[i]) {
			best = best.or(answer{q.Ticket, call.ID, call.Dialogs[i].Since, left})
		}
	}
	for id := range p.byTenant[q.Phone.Tenant] {
		consider(p.calls[id], false)
	}
	for _, call := range p.left {
		consider(call, true)
	}
	return best
}

// Matches reports whether the dialog is of a call that the search is for.
func (s Search) Matches(d Dialog) bool {
	if s.Talking {
		return !d.Early && d.Phone == s.Phone
	}
	return d.rings() && d.Phone.Tenant == s.Phone.Tenant && (d.For == "" || d.For != s.Picker) &&
		(s.Phone.Extension == "" || d.Phone == s.Phone || slices.Contains(strings.Fields(d.Groups), s.Phone.Extension))
}

// or returns the answer whose call has rung longer, from the server that has that call if either does.
func (a answer) or(b answer) answer {
	if a.Call == b.Call {
		a.Left = a.Left && b.Left
		return a
	}
	if a.Call == "" || b.Call != "" && (b.Since < a.Since || b.Since == a.Since && b.Call < a.Call) {
		return b
	}
	return a
}
