package cluster

import (
	"testing"

	"stayline/internal/base/ident"
)

func TestTheLeaderBelongsWithTheWorkAndElseAtTheTiebreaker(t *testing.T) {
	east, west, third := Place{Site: "east"}, Place{Site: "west"}, Place{Site: "third"}
	view := View{Servers: map[ident.Incarnation]Server{1: {Place: east}, 2: {Place: west, Standing: Parted}}}
	if a, b, c := view.LeaderRank(east), view.LeaderRank(third), view.LeaderRank(west); a >= b || b >= c {
		t.Errorf("the ranks are %d, %d and %d", a, b, c)
	}
}
