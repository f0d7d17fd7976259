package sim

import "testing"

func TestRoomSeeds(t *testing.T) { playSeeds(t, DrawRooms, (*seedCount+9)/10) }

func TestEveryStepOfARoom(t *testing.T) { strikeEveryStep(t, Plan{Office: true}, RoomStories()) }
