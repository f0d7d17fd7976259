package history

// Tone is a pitch, from 1 to LastTone, by which a prompt or a party to a mix is known.
type Tone uint8

// The tones that stand for prompts, and the range of those that parties hum.
const (
	FirstMenu Tone = iota + 1
	SecondMenu
	Invalid
	EnterAgain
	Beep
	MessageSaved
	MessageNotSaved
	Confirmation // of a mute, its end or a whisper
	FirstVoice
	LastTone Tone = 40
)

// Tones is a set of them.
type Tones uint64

// With adds a tone.
func (t Tones) With(tone Tone) Tones { return t | 1<<tone }

// Has reports whether a tone is in the set.
func (t Tones) Has(tone Tone) bool { return t.With(tone) == t }

// Scripts that have rules of their own.
const (
	RingScript      = "ring"
	MenuScript      = "menu"
	VoicemailScript = "voicemail"
	QueueScript     = "queue"
)

// Hearing is a span in which a party to a mix must hear another's tone, or must not.
type Hearing struct {
	Span
	Listener LegID `json:"listener"`
	Speaker  LegID `json:"speaker"`
	Barred   bool  `json:"barred,omitempty"`
}

// Wish is something that a caller asked of a service in vain, for that long.
type Wish struct {
	Span
	What string `json:"what"`
}

// Kinds of stored sound, as the API's paths name them.
const (
	Messages   = "messages"
	Recordings = "recordings"
)

// Sound is what the file of a message or a recording held.
type Sound struct {
	Kind     string    `json:"kind"`
	ID       string    `json:"id"`
	Passages []Passage `json:"passages,omitempty"`
	Error    string    `json:"error,omitempty"`
}

// Passage is a run of one speaker's packets in a file. Its span is when they were sent.
type Passage struct {
	Span
	InFile  Span   `json:"in_file"`
	Channel int    `json:"channel"`
	Speaker LegID  `json:"speaker"`
	Count   uint32 `json:"count"` // how many the speaker had sent before the first
	Packets uint32 `json:"packets"`
}

// Pause is a span in which a call's recording was certainly paused.
type Pause struct {
	Span
	Asked Span `json:"asked"` // from the request to pause until the answer to the request to resume
}
