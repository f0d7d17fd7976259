package tape

import (
	"bytes"
	"time"

	"github.com/pion/opus"
	"github.com/zaf/g711"

	"stayline/internal/media"
	"stayline/internal/media/music"
)

// Lengths and offsets are in samples.
const (
	sampleTime = time.Second / media.SampleRate
	// A timestamp that is further than slip from its packet's arrival has jumped.
	slip = media.SampleRate
	// longestStall is the most by which a packet is taken to have been held up.
	longestStall = 30 * media.SampleRate
	// lateness is how much audio is kept back from a chunk, for packets that come out of order.
	lateness = int64(60 * time.Millisecond / sampleTime)
	// A packet whose samples average more than quietLine is taken for speech. That is about -42 dBFS.
	// One below silentLine has not even soft speech.
	quietLine, silentLine = 250, 80
	// mostLead is how far a packet may lie ahead of its arrival.
	mostLead = int64(40 * time.Millisecond / sampleTime)
	// opusRatio is that of Opus's timestamps (RFC 7587 §4.1), and maxOpus the samples of its longest packet.
	opusRatio, maxOpus = 48_000 / media.SampleRate, int(120 * time.Millisecond / sampleTime)
)

// heard is a packet.
type heard struct {
	codec           media.Codec
	ssrc, timestamp uint32
	sequence        uint16
	arrival         int64
	payload         []byte
}

func (p heard) continues(earlier heard) bool {
	return p.codec == earlier.codec && p.ssrc == earlier.ssrc
}

// aheadOf returns the samples between two packets of one stream.
func (p heard) aheadOf(earlier heard) int64 {
	ahead := int64(int32(p.timestamp - earlier.timestamp))
	if p.codec == media.Opus {
		ahead /= opusRatio
	}
	return ahead
}

// agreesWith reports whether the timestamps of two packets of one stream have the order of their sequence numbers.
func (p heard) agreesWith(earlier heard) bool {
	ahead := p.aheadOf(earlier)
	return ahead > -slip && ahead*int64(int16(p.sequence-earlier.sequence)) > 0
}

// reel puts an end's packets on a recording's time line. Arrival places the first of a stream and timestamps the rest,
// so that jitter, loss and suppressed silence shift nothing.
type reel struct {
	audio []byte // What is in no chunk yet.
	from  int64  // Its offset. Nothing is written before it.
	spoke int64
	// crowded is how much speech was written over other audio, for want of room.
	crowded int64
	// marksHoles leaves media.Absent, and nothing else so, where no packet lies.
	marksHoles bool
	// catchingUp says that a conversation's late packets are a backlog.
	catchingUp bool

	last   heard
	lastAt int64 // The offset of the last packet.
	opus   *opus.Decoder
	// needed is the length of the last packet, or 0 if it was silent.
	needed int64
	// stalled is how late a message's present stream may have begun. As its backlog comes, it gets that far ahead of its time.
	stalled int64
}

func (r *reel) end() int64 { return r.from + int64(len(r.audio)) }

func (r *reel) add(p heard) {
	follows := p.continues(r.last)
	if follows && p.sequence == r.last.sequence && p.timestamp == r.last.timestamp {
		return
	}
	audio := r.decode(p)
	if len(audio) == 0 {
		return
	}
	at, began := r.lastAt+p.aheadOf(r.last), p.arrival-int64(len(audio))
	// A message has no other channel to keep up with, so what was held up on its way stays where it was said.
	heldUp := (!r.marksHoles || r.catchingUp) && p.agreesWith(r.last)
	if !follows && !r.marksHoles {
		r.begin(began)
	}
	latest := began + slip + r.stalled
	if !follows || at > max(began+slip, min(r.end(), latest)) || at < began-slip && !heldUp {
		if at = max(began, min(r.end(), latest)); at < r.end() && louder(audio, silentLine) {
			r.crowded += min(r.end()-at, int64(len(audio)))
		}
	}
	if r.last, r.lastAt, r.needed = p, at, 0; r.marksHoles && louder(audio, silentLine) {
		r.needed = int64(len(audio))
	}
	r.write(audio, at)
}

// begin is for the first packet of a message's stream. It may have been held up for as long as nothing came, and it
// follows whatever lies ahead already.
func (r *reel) begin(at int64) {
	if r.last.codec == media.NoCodec {
		r.stalled = longestStall
	} else {
		r.stalled = max(0, min(longestStall, at-r.end()), min(r.stalled, r.end()-at-slip))
	}
}

// catchUp comes before add, for a packet that follows the last. A stream whose first packet was held up lies ahead of its
// time, where the next holder or the recording's end would cut it off. So its silence is shortened until it no longer does.
func (r *reel) catchUp(p heard) {
	ahead := p.aheadOf(r.last)
	if lead := r.lastAt + ahead - p.arrival; p.continues(r.last) && lead > mostLead {
		r.lastAt -= max(0, min(lead-mostLead, ahead-r.needed))
	}
}

func louder(audio []byte, line int) bool {
	loudness := 0
	for _, code := range audio {
		if loudness += int(g711.DecodeUlawFrame(code | 0x80)); loudness > line*len(audio) { // Without its sign.
			return true
		}
	}
	return false
}

// decode returns µ-law. It leaves out a packet that is not valid.
func (r *reel) decode(p heard) []byte {
	switch p.codec {
	case media.PCMA:
		return g711.Alaw2Ulaw(p.payload)
	case media.Opus:
		if r.opus == nil {
			decoder, _ := opus.NewDecoderWithOutput(media.SampleRate, 1) // Both are valid.
			r.opus = &decoder
		}
		var samples [maxOpus]int16
		count, err := r.opus.DecodeToInt16(p.payload, samples[:])
		if err != nil {
			return nil
		}
		return music.Encode(nil, samples[:count], g711.EncodeUlawFrame)
	default:
		return p.payload
	}
}

func (r *reel) write(audio []byte, at int64) {
	if len(r.audio) == 0 {
		r.from = max(r.from, at)
	}
	if early := r.from - at; early > 0 {
		audio, at = audio[min(early, int64(len(audio))):], r.from
	}
	until := at + int64(len(audio))
	hole := []byte{media.Quiet}
	if r.marksHoles {
		hole[0] = media.Absent
	}
	r.audio = append(r.audio, bytes.Repeat(hole, int(max(0, at-r.end())))...)
	r.audio = append(r.audio, audio[copy(r.audio[at-r.from:], audio):]...)
	if r.marksHoles {
		for i, code := range audio {
			if code == media.Absent {
				r.audio[at-r.from+int64(i)] = media.Quiet
			}
		}
		return
	}
	if louder(audio, quietLine) {
		r.spoke = max(r.spoke, until)
	}
}

// cut takes the next chunk off the reel, if there is one. While packets are coming it waits for a long one.
func (r *reel) cut(flowing bool) (offset int64, audio []byte) {
	const most, least = int64(media.ChunkTime / sampleTime), int64((media.ChunkTime - turnTime) / sampleTime)
	length := int64(len(r.audio))
	if flowing {
		if length -= lateness; length < least {
			return 0, nil
		}
	}
	length = min(length, most)
	offset, audio = r.from, r.audio[:length:length]
	r.from, r.audio = r.from+length, bytes.Clone(r.audio[length:])
	return offset, audio
}
