// Package records keeps one record for each call: first in the ledger, then on the members' disks.
package records

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
)

// maxRecordBytes bounds a record from outside.
const maxRecordBytes = 4 << 20

// latest is the last time that JSON can hold in every time zone, with a wide margin.
var latest = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC)

// Record is one call, answered or not. The CBOR field 99 is the archive's checksum.
type Record struct {
	ID         ident.CallID `json:"id" cbor:"1,keyasint"`
	SIPCallID  string       `json:"sip_call_id" cbor:"2,keyasint"`
	Tenant     string       `json:"tenant" cbor:"3,keyasint"`
	From       string       `json:"from" cbor:"4,keyasint"`
	FromName   string       `json:"from_name" cbor:"5,keyasint,omitempty"`
	To         string       `json:"to" cbor:"6,keyasint"`
	StartedAt  time.Time    `json:"started_at" cbor:"7,keyasint"`
	AnsweredAt *time.Time   `json:"answered_at" cbor:"8,keyasint,omitempty"`
	EndedAt    time.Time    `json:"ended_at" cbor:"9,keyasint"`
	BillableMS int64        `json:"billable_ms" cbor:"10,keyasint"`
	Direction  string       `json:"direction" cbor:"11,keyasint"` // inbound, outbound or internal.
	Cause      string       `json:"cause" cbor:"12,keyasint"`
	Takeovers  int          `json:"takeovers" cbor:"13,keyasint,omitempty"`
	Legs       []Leg        `json:"legs" cbor:"14,keyasint"`
	Owners     []Owner      `json:"owners" cbor:"15,keyasint"`
	Transfers  []Transfer   `json:"transfers,omitempty" cbor:"16,keyasint,omitempty"`
	// Status is the final response to the caller's INVITE, and Codec what the caller last sent. Like the two fields
	// after them, they are missing from the records of the first release.
	Status int    `json:"status,omitempty" cbor:"25,keyasint,omitempty"`
	Codec  string `json:"codec,omitempty" cbor:"26,keyasint,omitempty"`
	// HungUpBy is caller, callee or server. It is empty for a call that was refused.
	HungUpBy string `json:"hung_up_by,omitempty" cbor:"27,keyasint,omitempty"`
	// SilentMS is the part of BillableMS in which a fault of ours stopped the audio.
	SilentMS int64 `json:"silent_ms" cbor:"28,keyasint,omitempty"`
	// DoubtMS is how far the true length may be from BillableMS, either way. It is 0 if that is right to a second.
	DoubtMS int64 `json:"doubt_ms" cbor:"100,keyasint,omitempty" level:"1"`
	// Reached lists the other tenants whose numbers it rang.
	Reached []Reached `json:"reached,omitempty" cbor:"24,keyasint,omitempty"`
	// Queues has each stay in a queue, in order.
	Queues []Visit `json:"queues,omitempty" cbor:"120,keyasint,omitempty" level:"2"`
	// Verification is the outcome of checking the caller's signature, on a trunk that does. One that has passed has an Attestation.
	Verification string `json:"verification,omitempty" cbor:"160,keyasint,omitempty" level:"2"`
	Attestation  string `json:"attestation,omitempty" cbor:"161,keyasint,omitempty" level:"2"`
	// HiddenFrom is the number that a carrier gave for a caller who withheld it. It is for operators alone.
	HiddenFrom string `json:"hidden_from,omitempty" cbor:"230,keyasint,omitempty" level:"3"`
	// Unrecorded lists the tenants for which some of the call was to be recorded, and was not for lack of room.
	Unrecorded []string `json:"unrecorded,omitempty" cbor:"260,keyasint,omitempty" level:"4"`
}

// Exported returns the record for a billing system, which may show all of it to the tenant.
func (r Record) Exported() Record {
	r.HiddenFrom = ""
	return r.In(time.UTC)
}

// In returns a copy for output, with its times in that zone, and with lists that JSON shows as lists even if they are empty.
func (r Record) In(zone *time.Location) Record {
	r.Legs, r.Owners = append([]Leg{}, r.Legs...), append([]Owner{}, r.Owners...)
	r.Transfers, r.Reached = append([]Transfer(nil), r.Transfers...), slices.Clone(r.Reached)
	r.Queues = slices.Clone(r.Queues)
	if r.AnsweredAt != nil {
		r.AnsweredAt = new(*r.AnsweredAt)
	}
	for _, at := range r.times() {
		*at = at.In(zone)
	}
	return r
}

// Leg is one dialog of a call. Trunk is empty for a phone.
type Leg struct {
	Trunk       string  `json:"trunk" cbor:"1,keyasint,omitempty"`
	SIPCallID   string  `json:"sip_call_id" cbor:"2,keyasint"`
	BillableMS  int64   `json:"billable_ms" cbor:"3,keyasint"`
	Party       string  `json:"party" cbor:"4,keyasint"`
	Packets     uint64  `json:"packets" cbor:"5,keyasint,omitempty"`
	LostPackets uint64  `json:"lost_packets" cbor:"6,keyasint,omitempty"`
	JitterMS    float64 `json:"jitter_ms" cbor:"7,keyasint,omitempty"`
	Status      int     `json:"status,omitempty" cbor:"17,keyasint,omitempty"` // Missing if we gave it up first.
	Codec       string  `json:"codec,omitempty" cbor:"18,keyasint,omitempty"`
	// DoubtMS is as in a Record.
	DoubtMS int64 `json:"doubt_ms" cbor:"100,keyasint,omitempty" level:"1"`
	// Tenant has the phone, or pays for the trunk. If empty, it is the record's.
	Tenant   string   `json:"tenant,omitempty" cbor:"16,keyasint,omitempty"`
	Reported Reported `json:"reported,omitzero" cbor:"140,keyasint,omitzero" level:"1"`
	// Attestation is A, B or C if we signed the call to its carrier.
	Attestation string `json:"attestation,omitempty" cbor:"160,keyasint,omitempty" level:"2"`
}

// Reported is what a leg's end said in RTCP of the audio that went to it. The zero Reported is that of an end that said nothing.
type Reported struct {
	Reports     uint64  `json:"reports" cbor:"1,keyasint"`
	LostPackets uint64  `json:"lost_packets" cbor:"2,keyasint,omitempty"`
	RoundTripMS float64 `json:"round_trip_ms,omitempty" cbor:"3,keyasint,omitempty"` // Missing if none was measured.
}

// Cells returns the loss and the round trip for a table. What is not known is empty.
func (r Reported) Cells() (lost, roundTripMS string) {
	if r.Reports > 0 {
		lost = strconv.FormatUint(r.LostPackets, 10)
	}
	if r.RoundTripMS > 0 {
		roundTripMS = strconv.FormatFloat(r.RoundTripMS, 'f', 1, 64)
	}
	return lost, roundTripMS
}

// Owner is one of the servers that ran a call, in turn.
type Owner struct {
	Node  ident.NodeName `json:"node" cbor:"1,keyasint"`
	Epoch ident.Epoch    `json:"epoch" cbor:"2,keyasint"`
	Since time.Time      `json:"since" cbor:"3,keyasint"`
}

// Transfer is one completed transfer.
type Transfer struct {
	At time.Time `json:"at" cbor:"1,keyasint"`
	By string    `json:"by" cbor:"2,keyasint"`
	To string    `json:"to" cbor:"3,keyasint"`
	// Consultation is the other call of an attended transfer.
	Consultation ident.CallID `json:"consultation,omitempty" cbor:"4,keyasint,omitempty"`
	// Tenant is By's. If empty, it is the record's.
	Tenant string `json:"tenant,omitempty" cbor:"5,keyasint,omitempty"`
}

// Check refuses a record from outside that could not be stored or found again.
func (r *Record) Check() error {
	switch {
	case len(r.ID) != 24 || strings.Trim(string(r.ID), "0123456789abcdef") != "":
		return errors.New("its id is not 24 hexadecimal digits")
	case r.StartedAt.IsZero() || r.EndedAt.IsZero():
		return errors.New("it lacks started_at or ended_at")
	case slices.ContainsFunc(r.times(), func(t *time.Time) bool { return t.After(latest) }):
		return errors.New("it has a time after the year 9998")
	case len(codec.Encode(r)) > maxRecordBytes:
		return errors.New("it is larger than 4 MiB")
	}
	return nil
}

func (r *Record) times() []*time.Time {
	all := []*time.Time{&r.StartedAt, &r.EndedAt}
	if r.AnsweredAt != nil {
		all = append(all, r.AnsweredAt)
	}
	for i := range r.Owners {
		all = append(all, &r.Owners[i].Since)
	}
	for i := range r.Transfers {
		all = append(all, &r.Transfers[i].At)
	}
	for i := range r.Queues {
		all = append(all, &r.Queues[i].JoinedAt)
	}
	for i := range r.Reached {
		all = append(all, &r.Reached[i].At, &r.Reached[i].AnsweredAt)
	}
	return all
}

// Decode reads a stored record for output. Earlier releases took in times that JSON cannot hold, and one such record
// would stop every listing and delivery.
func Decode(body []byte) (Record, error) {
	r, err := codec.Decode[Record](body)
	for _, t := range r.times() {
		if t.After(latest) {
			*t = latest
		}
	}
	return r, err
}
