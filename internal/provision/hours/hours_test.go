package hours

import (
	"testing"
	"time"
)

func TestOpen(t *testing.T) {
	periods, holidays := []string{"Mon-Fri 9:00-17:30", "sat 22:00-02:00"}, []string{"2027-03-16", "12-24..01-01"}
	for moment, want := range map[string]bool{
		"2027-03-12T14:59:59Z": false, "2027-03-12T15:00:00Z": true, "2027-03-12T23:29:59Z": true, "2027-03-12T23:30:00Z": false,
		"2027-03-15T14:00:00Z": true, "2027-03-15T22:30:00Z": false, // Summer time has begun.
		"2027-03-16T15:00:00Z": false, "2028-03-16T15:00:00Z": true,
		"2027-03-06T16:00:00Z": false, "2027-03-07T04:00:00Z": true, "2027-03-07T07:59:00Z": true, "2027-03-07T08:00:00Z": false,
		"2027-12-23T16:00:00Z": true, "2027-12-28T16:00:00Z": false, "2027-01-01T16:00:00Z": false, "2027-01-04T16:00:00Z": true,
	} {
		if now, _ := time.Parse(time.RFC3339, moment); Open(now, "America/Chicago", periods, holidays) != want {
			t.Errorf("at %s, open is not %v", moment, want)
		}
	}
}

func TestBadTextsAreRefused(t *testing.T) {
	for _, text := range []string{"", "09:00-17:00", "mon-fry 09:00-17:00", "mon-tue-wed 09:00-17:00", "mon 9-17", "mon 09:00-24:01", "mon 09:00-09:00"} {
		if _, err := ParsePeriod(text); err == nil {
			t.Errorf("the period %q passes", text)
		}
	}
	for _, text := range []string{"", "2027-02-29", "25-12", "1-2", "2027-02-02..2027-01-01", "12-24..2028-01-02"} {
		if err := CheckHoliday(text); err == nil {
			t.Errorf("the holiday %q passes", text)
		}
	}
	for _, name := range []string{"", "Local", "Chicago"} {
		if _, err := Zone(name); err == nil {
			t.Errorf("the zone %q passes", name)
		}
	}
}
