package spoken

// The prompts of rooms and supervisors.
var (
	EnterRoomPIN = phrase("enter_room_pin", "Enter the conference pin, then press pound.")
	RoomFirst    = phrase("room_first", "You are the first person in the conference.")
	RoomJoined   = phrase("room_joined", "Joining the conference.")
	RoomFull     = phrase("room_full", "The conference is full.")
	RoomLocked   = phrase("room_locked", "The conference is locked.")
	RoomUnlocked = phrase("room_unlocked", "The conference is unlocked.")
	RoomRemoved  = phrase("room_removed", "You have been removed from the conference.")
	Muted        = phrase("muted", "You are muted.")
	Unmuted      = phrase("unmuted", "You are unmuted.")
	OthersMuted  = phrase("others_muted", "The participants are muted.")
	LastRemoved  = phrase("last_removed", "The last participant has been removed.")
	NotOnCall    = phrase("not_on_call", "That extension is not on a call.")
	Listening    = phrase("listening", "Listening.")
	Whispering   = phrase("whispering", "Whispering.")
	JoinedCall   = phrase("joined_call", "Joining the call.")
)
