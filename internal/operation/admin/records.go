package admin

import (
	"context"
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"stayline/internal/base/ident"
	"stayline/internal/operation/admin/api"
	"stayline/internal/records"
	"stayline/internal/records/billing"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

var callID = regexp.MustCompile(`^[0-9a-f]{24}$`)

// RecordRange selects call records by what the archives index.
type RecordRange struct {
	billing.Selection
	ID          ident.CallID `query:"id"`
	Tenant      string       `query:"tenant"`
	NewestFirst bool         `query:"newest_first"`
}

// RecordFilter selects call records by their text too.
type RecordFilter struct {
	RecordRange
	Search search `query:"q" doc:"A call's id, or part of a SIP Call-ID, the tenant or any party. A phone number may be written with punctuation."`
}

type packedInput struct {
	Paging
	RecordRange
}

type csvInput struct {
	RecordFilter
	Legs bool `query:"legs" doc:"A row for each leg, in place of one for each call."`
}

// Resolve implements huma.Resolver. Without chunks, a file that is cut short ends like a whole one.
func (*csvInput) Resolve(call huma.Context) []error {
	if request, _ := humago.Unwrap(call); !request.ProtoAtLeast(1, 1) {
		return []error{refuse(http.StatusHTTPVersionNotSupported, "HTTP/1.0 cannot show that a file is incomplete; use HTTP/1.1, which for nginx is proxy_http_version 1.1")}
	}
	return nil
}

type recordsInput struct {
	Paging
	RecordFilter
}

// recordsAPI reads, restores and resends call records.
type recordsAPI struct {
	Store        store.Client
	Ledger       replica.Log
	Records      records.Reader
	Log          *slog.Logger
	provisioning *provisioningAPI
	upgrade      *upgradeAPI
}

// selection is what a request may see.
type selection struct {
	records.Query
	period billing.Period
	// begunSince leaves out the calls of an earlier tenant of the same name, which may have ended after its deletion.
	begunSince time.Time
}

func (s *recordsAPI) selection(ctx context.Context, f RecordRange) (selection, error) {
	period, err := f.Period()
	if err != nil {
		return selection{}, refuse(http.StatusBadRequest, "%v", err)
	}
	tenant, err := scope(ctx, f.Tenant)
	if err != nil {
		return selection{}, err
	}
	since, err := s.provisioning.tenantSince(ctx)
	if period.Since.Before(since) {
		period.Since = since
	}
	return selection{records.Query{ID: f.ID, Tenant: tenant, Since: period.Since, Until: period.Until, NewestFirst: f.NewestFirst}, period, since}, err
}

func (s *recordsAPI) listRecords(ctx context.Context, in *recordsInput) (api.Page[records.Record], error) {
	query, err := s.selection(ctx, in.RecordRange)
	if err != nil {
		return api.Page[records.Record]{}, err
	}
	query.Limit = in.Limit
	if byID := query.Query; callID.MatchString(string(in.Search)) && query.ID == "" {
		// The Call-IDs of the legs that we call have this form too.
		byID.ID = ident.CallID(in.Search)
		if found, err := s.Records.List(ctx, byID); err != nil {
			return api.Page[records.Record]{}, err
		} else if len(found.Records) > 0 {
			query.Query = byID
		}
	}
	query.Cursor = in.Cursor
	page := api.Page[records.Record]{Items: []records.Record{}}
	for scanned := 0; ; {
		found, err := s.Records.List(ctx, query.Query)
		if err != nil {
			return page, err
		}
		matches := slices.DeleteFunc(found.Records, func(r records.Record) bool {
			return r.StartedAt.Before(query.begunSince) || !in.Search.inRecord(&r)
		})
		// Only a whole batch has a cursor, so one that does not fit is read again in halves.
		if len(matches) > in.Limit {
			query.Limit /= 2
			continue
		}
		for _, record := range matches {
			page.Items = append(page.Items, query.period.Localize(record))
		}
		if scanned += query.Limit; found.Next == "" || len(page.Items) > 0 || scanned >= maxScanned {
			page.Next = found.Next
			return page, nil
		}
		query.Cursor, query.Limit = found.Next, min(4*query.Limit, api.MaxPage)
	}
}

func (s *recordsAPI) listPacked(ctx context.Context, in *packedInput) (api.Page[[]byte], error) {
	query, err := s.selection(ctx, in.RecordRange)
	if err != nil {
		return api.Page[[]byte]{}, err
	}
	query.Cursor, query.Limit = in.Cursor, in.Limit
	packed, err := s.Records.ListPacked(ctx, query.Query)
	if !query.begunSince.IsZero() {
		packed.Records = slices.DeleteFunc(packed.Records, func(body []byte) bool { return beganBefore(body, query.begunSince) })
	}
	return api.Page[[]byte]{Items: append([][]byte{}, packed.Records...), Next: packed.Next}, err
}

func (s *recordsAPI) completeness(ctx context.Context, _ *none) (api.Completeness, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	until, err := s.Records.CompleteUntil(ctx)
	return api.Completeness{Until: until.UTC()}, err
}

func (s *recordsAPI) recordsCSV(ctx context.Context, in *csvInput) (*huma.StreamResponse, error) {
	query, err := s.selection(ctx, in.RecordRange)
	if err != nil {
		return nil, err
	}
	complete, err := s.completeness(ctx, nil)
	if err != nil {
		return nil, err
	}
	all := api.Items(ctx, func(ctx context.Context, cursor string) (api.Page[records.Record], error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return s.listRecords(ctx, &recordsInput{Paging{cursor, api.MaxPage}, in.RecordFilter})
	})
	return &huma.StreamResponse{Body: func(call huma.Context) {
		call.SetHeader("Content-Type", "text/csv; charset=utf-8")
		call.SetHeader("Stayline-Complete-Until", complete.Until.In(query.period.Zone).Format(time.RFC3339))
		if err := billing.WriteCSV(call.BodyWriter(), all, in.Legs); err != nil {
			s.Log.Warn("an export of records was cut short", "error", err)
			panic(http.ErrAbortHandler) // A clean end would pass for a whole file.
		}
	}}, nil
}
