package directory

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/provision/directory/table"
)

var slotSeed = maphash.MakeSeed()

// Snapshot is one version of the provisioning. It never changes.
type Snapshot struct {
	table  table.Table
	trunks []Trunk
	music  sync.Map // Name to samples, once played.
	// tenants has each Tenant that has been asked for, by name. A call asks a dozen times.
	tenants sync.Map
	// phones has the last phone that was asked for in each slot. A call asks for each of its two several times.
	phones [1 << 10]atomic.Pointer[askedPhone]

	ownTrunks, generalTrunks trunkUsers
}

type askedPhone struct {
	tenant string
	Phone
}

// Open returns the provisioning that a table holds. A nil table is empty.
func Open(t table.Table) *Snapshot {
	s := &Snapshot{table: t}
	for _, value := range t.Scan(prefix(KindTrunk, ""), "") {
		if trunk, ok := decode[Trunk](value); ok {
			s.trunks = append(s.trunks, trunk)
		}
	}
	return s
}

// Build checks a file, hashes its passwords and returns what it provisions.
func Build(file File) (Directory, error) {
	snapshot, _, err := Open(nil).With(Change{File: file})
	if err != nil {
		return nil, err
	}
	return snapshot, nil
}

// Table returns the snapshot's stored form.
func (s *Snapshot) Table() table.Table { return s.table }

func (s *Snapshot) get(kind Kind, tenant, name string) []byte {
	return s.table.Get(Ref{kind, tenant, name}.key())
}

// DeletedAt implements Directory.
func (s *Snapshot) DeletedAt(tenant string) time.Time {
	at, _ := decode[time.Time](s.get(kindDeleted, "", tenant))
	return at
}

// Tenant implements Directory.
func (s *Snapshot) Tenant(name string) (Tenant, bool) {
	if tenant, known := s.tenants.Load(name); known {
		return tenant.(Tenant), true
	}
	tenant, found := decode[Tenant](s.get(KindTenant, "", name))
	if found {
		s.tenants.Store(name, tenant)
	}
	return tenant, found
}

// TenantByDomain implements Directory. Domains match in any case (RFC 3261 §19.1.4).
func (s *Snapshot) TenantByDomain(domain string) (Tenant, bool) {
	return s.Tenant(string(s.get(kindDomain, "", strings.ToLower(domain))))
}

// Phone implements Directory.
func (s *Snapshot) Phone(tenant, extension string) (Phone, bool) {
	slot := &s.phones[maphash.Comparable(slotSeed, [2]string{tenant, extension})%uint64(len(s.phones))]
	if last := slot.Load(); last != nil && last.tenant == tenant && last.Extension == extension {
		return last.Phone, true
	}
	phone, found := decodePhone(extension, s.get(KindPhone, tenant, extension))
	if found && phone.Forward == nil && phone.Voicemail == nil { // Callers may change what a phone points to.
		slot.Store(&askedPhone{tenant, phone})
	}
	return phone, found
}

// Group implements Directory.
func (s *Snapshot) Group(tenant, extension string) (Group, bool) {
	return decode[Group](s.get(KindGroup, tenant, extension))
}

// Number implements Directory.
func (s *Snapshot) Number(e164 string) (string, Destination, bool) {
	number, ok := s.NumberRow(e164)
	return number.Tenant, number.Destination, ok
}

// NumberRow implements Directory.
func (s *Snapshot) NumberRow(e164 string) (NumberRow, bool) {
	return decode[NumberRow](s.get(KindNumber, "", e164))
}

// Trunk implements Directory.
func (s *Snapshot) Trunk(name string) (Trunk, bool) {
	i, found := slices.BinarySearchFunc(s.trunks, name, func(t Trunk, name string) int { return strings.Compare(t.Name, name) })
	if !found {
		return Trunk{}, false
	}
	return s.trunks[i], true
}

// Trunks implements Directory.
func (s *Snapshot) Trunks() []Trunk { return s.trunks }

// Route implements Directory. Any route of the tenant's own wins over a general one.
func (s *Snapshot) Route(tenant, e164 string) (Route, bool) {
	for _, owner := range []string{tenant, ""} {
		for length := min(len(e164), maxNumberLength); length > 0; length-- {
			if route, ok := decode[Route](s.get(KindRoute, owner, e164[:length])); ok {
				return route, true
			}
		}
	}
	return Route{}, false
}

// Music implements Directory.
func (s *Snapshot) Music(name string) []int16 {
	if samples, played := s.music.Load(name); played {
		return samples.([]int16)
	}
	audio := s.audio(name)
	if audio == nil {
		return nil
	}
	samples := make([]int16, len(audio)/2)
	_, _ = binary.Decode(audio, binary.LittleEndian, samples) // The lengths match.
	s.music.Store(name, samples)
	return samples
}

func (s *Snapshot) audio(name string) (audio []byte) {
	for _, part := range s.table.Scan(Ref{kindAudio, name, ""}.key(), "") {
		audio = append(audio, part...)
	}
	return audio
}
