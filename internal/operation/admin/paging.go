package admin

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"stayline/internal/base/codec"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store"
)

var errBadCursor = refuse(http.StatusBadRequest, "the cursor is not one that a page gave")

// Paging is part of the input of every list.
type Paging struct {
	Cursor string `query:"cursor" doc:"The previous page's next."`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"5000"`
}

func (p Paging) after() (string, error) {
	after, err := base64.RawURLEncoding.DecodeString(p.Cursor)
	if err != nil {
		return "", errBadCursor
	}
	return string(after), nil
}

func cursorAfter(key string) string { return base64.RawURLEncoding.EncodeToString([]byte(key)) }

// search is a piece of text to look for, in any case.
type search string

// Schema implements huma.SchemaProvider.
func (search) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, MaxLength: new(255)}
}

func (q search) in(fields ...string) bool {
	wanted := strings.ToLower(string(q))
	digits := wanted
	if writtenNumber.MatchString(wanted) {
		digits = strings.TrimLeft(nonDigit.ReplaceAllString(wanted, ""), "0") // Without the prefix for dialling it.
	}
	return q == "" || slices.ContainsFunc(fields, func(field string) bool {
		return strings.Contains(strings.ToLower(field), wanted) || digits != "" && strings.Contains(field, digits)
	})
}

// writtenNumber is a phone number as people write it, such as (202) 555-0100 or 020 7946 0000.
var (
	writtenNumber = regexp.MustCompile(`^\+?(?:[ ().-]*\d){7,}$`)
	nonDigit      = regexp.MustCompile(`\(0\)|\D`)
)

const (
	// A filtered page ends after this many entries, however few matched, so that no request ties up the store.
	maxScanned = 20_000
	// A page begins no read after this long, so that one of many reads from a distant store ends in time.
	pageTime = 2 * time.Second
)

// scanStore returns a page of the values under a prefix of the root store that pick accepts.
func scanStore[Stored, Item any](ctx context.Context, client store.Client, prefix string, p Paging, pick func(Stored) (Item, bool)) (api.Page[Item], error) {
	page := api.Page[Item]{Items: []Item{}}
	after, err := p.after()
	if err != nil {
		return page, err
	}
	pages, err := read(ctx, client, store.Query{Key: prefix, Prefix: true, After: after, Limit: p.Limit})
	if err != nil {
		return page, err
	}
	for _, entry := range pages[0].Entries {
		if err := addPicked(&page, entry, pick); err != nil {
			return page, err
		}
		if pages[0].More {
			page.Next = cursorAfter(entry.Key)
		}
	}
	return page, nil
}

func addPicked[Stored, Item any](page *api.Page[Item], entry store.Entry, pick func(Stored) (Item, bool)) error {
	stored, err := codec.Decode[Stored](entry.Value)
	if err != nil {
		return fmt.Errorf("%s: %w", entry.Key, err)
	}
	if item, wanted := pick(stored); wanted {
		page.Items = append(page.Items, item)
	}
	return nil
}

// scanNotes returns a page of the ledger's notes that pick accepts.
func scanNotes[Item any](ctx context.Context, book ledger.Notebook, query notes.Query, limit int, pick func(notes.Note) (Item, bool)) (page api.Page[Item], err error) {
	const mostAtOnce = 1000 // The leader applies nothing while it answers.
	page.Items = []Item{}
	for scanned, began := 0, time.Now(); err == nil && len(page.Items) < limit && time.Since(began) < pageTime; scanned += query.Limit {
		var found notes.Page
		query.Limit = min(limit+4*scanned, mostAtOnce)
		found, err = book.Find(ctx, query)
		for _, note := range found.Notes {
			if len(page.Items) == limit {
				found.Next = note.Key
				break
			}
			if item, wanted := pick(note); wanted {
				page.Items = append(page.Items, item)
			}
		}
		if query.From, page.Next = found.Next, cursorAfter(found.Next); found.Next == "" {
			break
		}
	}
	return page, err
}
