package sim

import "testing"

func TestNeighbourSeeds(t *testing.T) { playSeeds(t, DrawNeighbours, (*seedCount+9)/10) }
