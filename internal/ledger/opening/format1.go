package opening

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// The root store's keys in format 1.
const (
	headPrefix      = "head/"      // CALL: a cluster.Head.
	ownedPrefix     = "owned/"     // INCARNATION/ADDRESS/CALL: a cluster.Owned.
	valuePrefix     = "call/"      // CALL: its value.
	usePrefix       = "use/"       // SCOPE/CALL/N, where the scope "leg/CALL" names a call that a leg was taken from.
	alivePrefix     = "alive/"     // INCARNATION: its last heartbeat.
	phonePrefix     = "reg/"       // TENANT/EXTENSION: its bindings.
	boundPrefix     = "bound/"     // A copy of each binding under its address.
	displacedPrefix = "displaced/" // A notice.
	recordPrefix    = "record/"    // CALL: its pending record.
	bundlePrefix    = recordPrefix + "bundle/"
	trimmedKey      = "archive/trimmed"
)

const (
	pageKeys    = 1024
	importBytes = 1 << 20
)

// importer sends the old keys to the ledger, about importBytes at a time.
type importer struct {
	root  store.Client
	log   replica.Log
	next  ledger.Import
	bytes int

	uses   map[ident.CallID][]string
	values map[ident.CallID][]byte
	counts map[string]int // Of keys, by prefix.
}

// importAll also tells open of the records' history.
func importAll(ctx context.Context, root store.Client, log replica.Log, open *ledger.Open, logger *slog.Logger) error {
	im := &importer{root: root, log: log, uses: map[ident.CallID][]string{}, values: map[ident.CallID][]byte{}, counts: map[string]int{}}
	var forks []store.Entry
	for _, part := range []struct {
		prefix string
		take   func(name string, entry store.Entry) error
	}{
		{usePrefix, im.use}, {valuePrefix, im.value}, {ownedPrefix, im.call}, {headPrefix, im.head}, {alivePrefix, im.beat},
		{phonePrefix, im.phone}, {displacedPrefix, im.notice}, {recordPrefix, im.record},
		{store.ForkPrefix, func(_ string, entry store.Entry) error {
			forks = append(forks, entry)
			return nil
		}},
		{trimmedKey, func(_ string, entry store.Entry) (err error) {
			open.Trimmed, err = codec.Decode[ident.Serial](entry.Value)
			return err
		}},
	} {
		if err := im.each(ctx, part.prefix, part.take); err != nil {
			return err
		}
	}
	slices.SortFunc(forks, func(a, b store.Entry) int { return cmp.Compare(a.Rev, b.Rev) })
	for _, fork := range forks {
		shared, err := codec.Decode[ident.Serial](fork.Value)
		if err != nil {
			return fmt.Errorf("%s: %w", fork.Key, err)
		}
		open.Forks = append(open.Forks, ledger.Fork{Name: fork.Key, Shared: shared})
	}
	if n := im.counts; n[ownedPrefix]+n[phonePrefix]+n[recordPrefix] > 0 {
		logger.Info("moving from format 1 to the ledger", "calls", n[ownedPrefix], "registered_extensions", n[phonePrefix], "pending_records", n[recordPrefix])
	}
	return im.send(ctx)
}

func (im *importer) each(ctx context.Context, prefix string, take func(name string, entry store.Entry) error) error {
	for query, more := (store.Query{Key: prefix, Prefix: true, Limit: pageKeys}), true; more; {
		result, err := im.root.Do(ctx, store.Txn{Reads: []store.Query{query}})
		if err != nil {
			return err
		}
		for _, entry := range result.Pages[0].Entries {
			if err := take(strings.TrimPrefix(entry.Key, prefix), entry); err != nil {
				return fmt.Errorf("%s: %w", entry.Key, err)
			}
			if query.After, im.counts[prefix] = entry.Key, im.counts[prefix]+1; im.bytes >= importBytes {
				if err := im.send(ctx); err != nil {
					return err
				}
			}
		}
		more = result.Pages[0].More
	}
	return nil
}

func (im *importer) send(ctx context.Context) error {
	_, err := ledger.Do(ctx, im.log, &im.next)
	im.next, im.bytes = ledger.Import{}, 0
	return err
}

func (im *importer) use(name string, _ store.Entry) error {
	escaped, rest, _ := strings.Cut(name, "/")
	id, _, _ := strings.Cut(rest, "/")
	scope, err := url.PathUnescape(escaped)
	im.uses[ident.CallID(id)] = append(im.uses[ident.CallID(id)], scope)
	return err
}

func (im *importer) value(id string, entry store.Entry) error {
	im.values[ident.CallID(id)] = entry.Value
	return nil
}

func (im *importer) call(_ string, entry store.Entry) error {
	owned, err := codec.Decode[cluster.Owned](entry.Value)
	if err != nil {
		return err
	}
	owned.Serial, owned.Seen = ident.Serial(entry.Rev), entry.Rev-1
	call := ledger.CallOf(owned)
	call.Value = im.values[call.ID]
	for _, scope := range im.uses[call.ID] {
		if from, is := strings.CutPrefix(scope, "leg/"); is {
			call.Absorbed = append(call.Absorbed, ident.CallID(from))
		} else {
			call.Uses = append(call.Uses, scope)
		}
	}
	im.next.Calls, im.bytes = append(im.next.Calls, call), im.bytes+len(entry.Value)+len(call.Value)
	return nil
}

func (im *importer) head(id string, entry store.Entry) error {
	head, err := codec.Decode[cluster.Head](entry.Value)
	if head.Gone {
		im.next.Ended, im.bytes = append(im.next.Ended, ident.CallID(id)), im.bytes+len(id)
	}
	return err
}

func (im *importer) beat(name string, entry store.Entry) error {
	server, err := strconv.ParseUint(name, 16, 64)
	if err != nil {
		return err
	}
	at, err := codec.Decode[time.Time](entry.Value)
	im.next.Beats = append(im.next.Beats, ledger.Beat{Server: ident.Incarnation(server), Alive: ledger.Alive{At: at}})
	return err
}

func (im *importer) phone(_ string, entry store.Entry) error {
	bindings, err := codec.Decode[[]registrar.Binding](entry.Value)
	phone := registrar.Stored(bindings...)
	phone.Serial = ident.Serial(entry.Rev)
	im.next.Phones, im.bytes = append(im.next.Phones, phone), im.bytes+len(entry.Value)
	return err
}

func (im *importer) notice(_ string, entry store.Entry) error {
	old, err := codec.Decode[struct {
		Binding registrar.Binding `cbor:"1,keyasint"`
		At      time.Time         `cbor:"2,keyasint"`
	}](entry.Value)
	phone := registrar.Stored(old.Binding)
	notice := ledger.Notice{Path: phone.Path, Binding: phone.Bindings[0], At: old.At, Serial: ident.Serial(entry.Rev)}
	im.next.Notices, im.bytes = append(im.next.Notices, notice), im.bytes+len(entry.Value)
	return err
}

// record keeps the revision as the serial, since some archives already hold the record at that place.
func (im *importer) record(_ string, entry store.Entry) error {
	bodies := [][]byte{entry.Value}
	if strings.HasPrefix(entry.Key, bundlePrefix) {
		value, err := s2.Decode(nil, entry.Value)
		if err != nil {
			return err
		}
		if bodies, err = codec.Decode[[][]byte](value); err != nil {
			return err
		}
	}
	for _, body := range bodies {
		im.next.Records, im.bytes = append(im.next.Records, ledger.Record{Serial: ident.Serial(entry.Rev), Body: body}), im.bytes+len(body)
	}
	return nil
}

func deleteOld(ctx context.Context, root store.Client) error {
	for _, prefix := range []string{headPrefix, ownedPrefix, valuePrefix, usePrefix, alivePrefix, phonePrefix, boundPrefix, displacedPrefix, recordPrefix, trimmedKey} {
		for query, more := (store.Query{Key: prefix, Prefix: true, Limit: pageKeys}), true; more; {
			result, err := root.Do(ctx, store.Txn{Reads: []store.Query{query}})
			if err != nil {
				return err
			}
			var txn store.Txn
			for _, entry := range result.Pages[0].Entries {
				txn.Then, query.After = append(txn.Then, store.Op{Key: entry.Key, Delete: true}), entry.Key
			}
			if more = result.Pages[0].More; len(txn.Then) == 0 {
				continue
			}
			if _, err := root.Do(ctx, txn); err != nil {
				return err
			}
		}
	}
	return nil
}
