// Package billing selects and writes call records as an invoice run needs them.
package billing

import (
	"errors"
	"fmt"
	"iter"
	"time"
	_ "time/tzdata" // A time zone means the same on every machine.

	"stayline/internal/provision/hours"
	"stayline/internal/records"
)

// Selection is a period as a user writes it. Each part may be empty.
type Selection struct {
	Month string `query:"month" doc:"Calls that ended in this month, such as 2027-01."`
	Since string `query:"since" doc:"Calls that ended at or after this date or time (RFC 3339; the offset may be left out)."`
	Until string `query:"until" doc:"Calls that ended before this date or time."`
	Near  string `query:"near" doc:"Calls that ended within an hour of this time."`
	Zone  string `query:"tz" doc:"The time zone of the period and of the records' times, such as America/New_York. UTC if empty."`
}

// Period bounds the end times of calls. A zero time is no bound.
type Period struct {
	Since, Until time.Time
	Zone         *time.Location
}

// Period reads the selection.
func (s Selection) Period() (p Period, err error) {
	if p.Zone, err = time.LoadLocation(s.Zone); err != nil || s.Zone != "" && !hours.Portable(s.Zone) {
		return p, fmt.Errorf("unknown time zone %q; write one such as America/New_York or UTC", s.Zone)
	}
	if s.Near != "" {
		if s.Month != "" || s.Since != "" || s.Until != "" {
			return p, errors.New("give near without month, since and until")
		}
		near, err := p.instant(s.Near)
		p.Since, p.Until = near.Add(-time.Hour), near.Add(time.Hour)
		return p, err
	}
	if s.Month != "" {
		if s.Since != "" || s.Until != "" {
			return p, errors.New("give either a month, or since and until")
		}
		first, err := time.Parse("2006-01", s.Month)
		if err != nil {
			return p, fmt.Errorf("the month %q must be written as 2027-01", s.Month)
		}
		p.Since, p.Until = p.midnight(first), p.midnight(first.AddDate(0, 1, 0))
		return p, nil
	}
	if p.Since, err = p.instant(s.Since); err != nil {
		return p, err
	}
	if p.Until, err = p.instant(s.Until); err == nil && !p.Until.IsZero() && !p.Since.Before(p.Until) {
		err = errors.New("since must be before until")
	}
	return p, err
}

// midnight returns the first instant of a date, also where the clocks skip or repeat midnight.
func (p Period) midnight(date time.Time) time.Time {
	const step = 15 * time.Minute
	instant := date.Add(-15 * time.Hour).In(p.Zone)
	for instant.Format(time.DateOnly) < date.Format(time.DateOnly) {
		instant = instant.Add(step)
	}
	return instant
}

func (p Period) instant(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if date, err := time.Parse(time.DateOnly, text); err == nil {
		return p.midnight(date), nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateTime, "2006-01-02 15:04"} {
		if instant, err := time.ParseInLocation(layout, text, p.Zone); err == nil {
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("the time %q must be written as 2027-01-31 or 2027-01-31T18:00:00", text)
}

// Localize returns the record with its times in the period's zone, and with empty lists in place of nil.
func (p Period) Localize(r records.Record) records.Record { return r.In(p.Zone) }

// Unpack decodes and localizes stored records, and stops after an error.
func (p Period) Unpack(bodies iter.Seq2[[]byte, error]) iter.Seq2[records.Record, error] {
	return func(yield func(records.Record, error) bool) {
		for body, err := range bodies {
			var record records.Record
			if err == nil {
				record, err = records.Decode(body)
			}
			if !yield(p.Localize(record), err) || err != nil {
				return
			}
		}
	}
}
