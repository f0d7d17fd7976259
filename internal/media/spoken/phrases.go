package spoken

// To add a prompt, add a line here and run scripts/make-prompts. Tenants replace prompts by these names, so they must stay.

// The prompts of menus and feature codes.
var (
	Goodbye           = phrase("goodbye", "Goodbye.")
	Invalid           = phrase("invalid", "That is not a valid choice.")
	NoSuchExtension   = phrase("no_such_extension", "There is no such extension.")
	EnterAgain        = phrase("enter_again", "Sorry, please enter that again.")
	Unavailable       = phrase("unavailable", "Nobody is available to take your call.")
	Failure           = phrase("failure", "Sorry, that is not possible at the moment.")
	EmergencyOrPickup = phrase("emergency_or_pickup", "Calling emergency services. For pickup, press one.")
	NoCallToPickUp    = phrase("no_call_to_pick_up", "There is no call to pick up.")
	NightOn           = phrase("night_on", "The night service is on.")
	NightOff          = phrase("night_off", "The night service is off.")
	ParkedAt          = phrase("parked_at", "The call is parked at")
	ForwardOn         = phrase("forward_on", "Call forwarding is on.")
	ForwardOff        = phrase("forward_off", "Call forwarding is off.")
	EnterNumber       = phrase("enter_number", "Enter the number, then press pound.")
	DNDOn             = phrase("dnd_on", "Do not disturb is on.")
	DNDOff            = phrase("dnd_off", "Do not disturb is off.")
)

// The prompts of queues.
var (
	YouAreNext      = phrase("you_are_next", "You are next in line.")
	YouAreCaller    = phrase("you_are_caller", "You are caller number")
	CallbackOffer   = phrase("callback_offer", "To keep your place and have us call you back, press one.")
	CallbackPromise = phrase("callback_promise", "We will call you back when it is your turn.")
	CallingBack     = phrase("calling_back", "Calling the customer back.")
	CallbackFailed  = phrase("callback_failed", "The customer could not be reached.")
	AgentIn         = phrase("agent_in", "You are logged in.")
	AgentOut        = phrase("agent_out", "You are logged out.")
	AgentPaused     = phrase("agent_paused", "You are paused.")
	NoAgent         = phrase("no_agent", "This phone is not in any queue.")
)

// The prompts of voicemail.
var (
	Extension       = phrase("extension", "Extension")
	NotAvailable    = phrase("not_available", "is not available.")
	LeaveMessage    = phrase("leave_message", "Please leave a message after the tone.")
	MailboxFull     = phrase("mailbox_full", "This mailbox is full.")
	MessageSaved    = phrase("message_saved", "Your message has been saved.")
	MessageNotSaved = phrase("message_not_saved", "Sorry, your message could not be saved.")
	EnterMailbox    = phrase("enter_mailbox", "Enter the mailbox number, then press pound.")
	EnterPIN        = phrase("enter_pin", "Enter your pin, then press pound.")
	WrongPIN        = phrase("wrong_pin", "That is not correct.")
	NewPIN          = phrase("new_pin", "Enter a new pin of four to twelve digits, then press pound.")
	RepeatPIN       = phrase("repeat_pin", "Enter it once more, then press pound.")
	PINUnchanged    = phrase("pin_unchanged", "Your pin has not been changed.")
	MailboxLocked   = phrase("mailbox_locked", "Too many wrong pins. Please try again later.")
	YouHave         = phrase("you_have", "You have")
	No              = phrase("no", "no")
	And             = phrase("and", "and")
	NewMessage      = phrase("new_message", "new message")
	NewMessages     = phrase("new_messages", "new messages")
	SavedMessage    = phrase("saved_message", "saved message")
	SavedMessages   = phrase("saved_messages", "saved messages")
	MailboxMenu     = phrase("mailbox_menu", "To listen to your messages, press one. To record your greeting, press two. To go back to the standard greeting, press three. To change your pin, press four.")
	Message         = phrase("message", "Message")
	From            = phrase("from", "from")
	MessageMenu     = phrase("message_menu", "To hear it again, press one. To delete it, press seven. To save it, press nine. For the next message, press pound. For the main menu, press star.")
	Deleted         = phrase("deleted", "Deleted.")
	Saved           = phrase("saved", "Saved.")
	NoMoreMessages  = phrase("no_more_messages", "There are no more messages.")
	RecordGreeting  = phrase("record_greeting", "Record your greeting after the tone, then press pound.")
	GreetingMenu    = phrase("greeting_menu", "To keep it, press one. To listen to it, press two. To record it again, press three.")
)

// Beep and Pause are not speech. The script knows them by their names.
var (
	Beep  = phrase("beep", "")
	Pause = phrase("pause", "")
)

// The words of numbers and times. Each is named by its text in lower case.
var (
	units    = words("zero one two three four five six seven eight nine ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen")
	tens     = words("twenty thirty forty fifty sixty seventy eighty ninety")
	weekdays = words("Sunday Monday Tuesday Wednesday Thursday Friday Saturday")
	months   = words("January February March April May June July August September October November December")

	hundred, thousand, million = word("hundred"), word("thousand"), word("million")
	star, pound, plus          = word("star"), word("pound"), word("plus")
	today, yesterday, at, oh   = word("today"), word("yesterday"), word("at"), word("oh")
	am, pm                     = phrase("am", "Ay em."), phrase("pm", "Pee em.")
)
