// Package hours says whether an office is open at a given moment.
package hours

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A time zone means the same on every machine.
)

const day = 24 * 60 // In minutes.

// Period is a span of the local clock on some days of the week. One that passes midnight belongs to the day on
// which it begins.
type Period struct {
	days     [7]bool // By time.Weekday.
	from, to int     // Minutes since that day's midnight.
}

var (
	weekdays    = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}
	periodForm  = regexp.MustCompile(`^([a-z]{3}(?:(?:-|, ?)[a-z]{3})*) +([01]?\d|2[0-3]):([0-5]\d) ?- ?([01]?\d|2[0-4]):([0-5]\d)$`)
	errBadForm  = errors.New(`days and times such as "mon-fri 09:00-17:30" or "sat,sun 10:00-14:00"`)
	errNoLength = errors.New(`a span of time; a whole day is 00:00-24:00`)
)

// ParsePeriod reads "mon-fri 09:00-17:30". Its error says what the text must be.
func ParsePeriod(text string) (p Period, err error) {
	match := periodForm.FindStringSubmatch(strings.ToLower(text))
	if match == nil {
		return p, errBadForm
	}
	for span := range strings.SplitSeq(match[1], ",") {
		names := strings.Split(strings.TrimSpace(span), "-")
		first, last := slices.Index(weekdays, names[0]), slices.Index(weekdays, names[len(names)-1])
		if first < 0 || last < 0 || len(names) > 2 {
			return p, errBadForm
		}
		for i := range (last-first+7)%7 + 1 {
			p.days[(first+i)%7] = true
		}
	}
	switch p.from, p.to = minutes(match[2], match[3]), minutes(match[4], match[5]); {
	case p.to > day:
		return p, errBadForm
	case p.to == p.from:
		return p, errNoLength
	case p.to < p.from:
		p.to += day
	}
	return p, nil
}

func minutes(hour, minute string) int {
	h, _ := strconv.Atoi(hour) // The pattern admits only digits.
	m, _ := strconv.Atoi(minute)
	return 60*h + m
}

const everyYear = "01-02"

// CheckHoliday takes a run of whole local days: "2027-04-02", "12-25" or "2027-12-24..2028-01-02". Its error says what the text must be.
func CheckHoliday(text string) error {
	first, last := ends(text)
	for _, layout := range []string{time.DateOnly, everyYear} {
		_, badFirst := time.Parse(layout, first)
		_, badLast := time.Parse(layout, last)
		if badFirst == nil && badLast == nil && (first <= last || layout == everyYear) {
			return nil
		}
	}
	return errors.New(`a date such as "2027-04-02", "12-25" for every year, or a run such as "12-24..01-02"`)
}

// covers takes a holiday that has been checked, and a date with its year. It parses nothing, since every call asks.
func covers(holiday, date string) bool {
	first, last := ends(holiday)
	if len(first) == len(everyYear) {
		date = date[len(date)-len(everyYear):]
	}
	if first > last { // It runs over the new year.
		return date >= first || date <= last
	}
	return first <= date && date <= last
}

func ends(holiday string) (first, last string) {
	first, last, isRun := strings.Cut(holiday, "..")
	if !isRun {
		last = first
	}
	return first, last
}

// MaxPeriodBytes is the most that a new period's text may have.
const MaxPeriodBytes = 255

// longPeriods has, by their texts, the longer ones that an earlier release stored. Those bound it.
var longPeriods sync.Map

func checkedPeriod(text string) Period {
	if len(text) <= MaxPeriodBytes {
		p, _ := ParsePeriod(text)
		return p
	}
	p, parsed := longPeriods.Load(text)
	if !parsed {
		p, _ = ParsePeriod(text)
		longPeriods.Store(text, p)
	}
	return p.(Period)
}

// zones keeps those that have been loaded. The time zone database bounds it.
var zones sync.Map

// Portable reports whether a zone's name means the same on every machine. Beside the zones, whose names begin with a capital,
// a machine's database has files of its own, such as "localtime".
func Portable(name string) bool {
	return name != "" && name != "Local" && 'A' <= name[0] && name[0] <= 'Z'
}

// Zone returns a time zone by its name. Its error says what the name must be.
func Zone(name string) (*time.Location, error) {
	if zone, loaded := zones.Load(name); loaded {
		return zone.(*time.Location), nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil || name == "" || name == "Local" {
		return nil, fmt.Errorf("a time zone such as %q", "America/Chicago")
	}
	zones.Store(name, zone)
	return zone, nil
}

// Open reports whether a moment is in one of the periods and on none of the holidays. The texts have been checked.
func Open(now time.Time, zoneName string, periods, holidays []string) bool {
	zone, err := Zone(zoneName)
	if err != nil {
		return true // A build that lacks the zone must not turn calls away.
	}
	local := now.In(zone)
	today, minute := local.Weekday(), 60*local.Hour()+local.Minute()
	date := local.Format(time.DateOnly)
	return slices.ContainsFunc(periods, func(text string) bool {
		p := checkedPeriod(text)
		return p.days[today] && p.from <= minute && minute < p.to || p.days[(today+6)%7] && minute+day < p.to
	}) && !slices.ContainsFunc(holidays, func(text string) bool { return covers(text, date) })
}
