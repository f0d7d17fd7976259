package records

import (
	"testing"
	"time"
)

func TestTheRecordThatKnowsMoreOfItsCallSupersedes(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	ended := func(cause string, end, doubt int64, heirs ...int64) *Record {
		r := &Record{Cause: cause, AnsweredAt: new(at(0)), EndedAt: at(end), BillableMS: 1000 * end, DoubtMS: 1000 * doubt, Owners: []Owner{{Since: at(0)}}}
		for _, since := range heirs {
			r.Owners = append(r.Owners, Owner{Since: at(since)})
		}
		return r
	}
	ringing := ended("server_lost", 0, 0, 100)
	ringing.AnsweredAt = nil
	for name, pair := range map[string][2]*Record{
		"a forced member's estimate":              {ended("completed", 9, 0), ended("vanished", 1, 99, 100)},
		"ends that answer for any dialog":         {ended("completed", 9, 0), ended("vanished", 160, 0, 100)},
		"a BYE that is repeated after the force":  {ended("completed", 9, 0), ended("completed", 10, 5, 20)},
		"an end that was never committed":         {ended("completed", 3600, 0, 10), ended("operator", 9, 0)},
		"a call that is live in a lagging ledger": {ended("completed", 11, 0, 10), ended("server_lost", 9, 200)},
		"an estimate with more doubt":             {ended("vanished", 11, 0, 10), ended("server_lost", 12, 200)},
		"a call that was last seen to ring":       {ended("server_lost", 50, 200), ringing},
	} {
		if better, worse := pair[0], pair[1]; !better.Supersedes(worse) || worse.Supersedes(better) || better.Supersedes(better) {
			t.Errorf("%s is kept", name)
		}
	}
}
