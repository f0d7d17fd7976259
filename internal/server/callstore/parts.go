package callstore

import (
	"bytes"
	"encoding/binary"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
)

// A save changes little, so from level 5 it sends only a patch of each part of the call. The ledger applies that to a plain
// part. It cannot read a sealed one, which is therefore a chain that grows by a link with each save:
//
//	linkMark | length, as a varint | a sealed patch of what the links before it make

// chainPercent is how long a chain may be beside the part that it makes. A longer one would make saves smaller, and
// lists and claims larger (journal/patched-saves.md).
const chainPercent = 150

// parts is a call as the ledger has it. It is never changed.
type parts struct{ summary, audio, value basis }

// basis is what the patch of one part can build on. The zero one offers nothing.
type basis struct {
	plain []byte
	chain int // The length of the chain that makes it; 0 if it is stored plain.
}

// whole gives a call's parts their stored form.
func (s sealer) whole(call *ledger.Call, confidential bool) *parts {
	next := &parts{summary: basis{plain: call.Summary}}
	call.Audio, next.audio = s.wholePart(call.ID, call.Audio, confidential)
	call.Value, next.value = s.wholePart(call.ID, call.Value, confidential)
	return next
}

func (s sealer) wholePart(id ident.CallID, plain []byte, confidential bool) ([]byte, basis) {
	if !secret(plain, confidential) {
		return plain, basis{plain: plain}
	}
	chain := s.link(id, nil, plain)
	return chain, basis{plain, len(chain)}
}

// patch replaces a call's parts by patches of those that were, which may be nil.
func (s sealer) patch(call *ledger.Call, was *parts, confidential bool) *parts {
	if was == nil {
		was = new(parts)
	}
	next := &parts{summary: basis{plain: call.Summary}}
	call.Summary = codec.Diff(nil, was.summary.plain, call.Summary)
	call.Audio, next.audio = s.patchPart(call.ID, was.audio, call.Audio, confidential)
	call.Value, next.value = s.patchPart(call.ID, was.value, call.Value, confidential)
	return next
}

func (s sealer) patchPart(id ident.CallID, was basis, plain []byte, confidential bool) ([]byte, basis) {
	switch sealed := secret(plain, confidential); {
	case was.plain == nil || sealed != (was.chain > 0):
	case !sealed:
		return codec.Diff(nil, was.plain, plain), basis{plain: plain}
	case bytes.Equal(was.plain, plain):
		return codec.Extend(nil, was.chain, nil), basis{plain, was.chain}
	default:
		if link := s.link(id, was.plain, plain); 100*(was.chain+len(link)) <= chainPercent*len(plain) {
			return codec.Extend(nil, was.chain, link), basis{plain, was.chain + len(link)}
		}
	}
	stored, next := s.wholePart(id, plain, confidential)
	return codec.Extend(nil, 0, stored), next
}

func (s sealer) link(id ident.CallID, base, plain []byte) []byte {
	sealed := s.seal(id, codec.Diff(nil, base, plain), true)
	link := append(make([]byte, 0, 1+binary.MaxVarintLen32+len(sealed)), linkMark)
	return append(binary.AppendUvarint(link, uint64(len(sealed))), sealed...)
}

// read returns what a stored part says, in any of its forms. Nothing builds on what another secret has sealed, so the
// next save leaves none of that.
func (s sealer) read(id ident.CallID, stored []byte) (plain []byte, base basis, err error) {
	if len(stored) == 0 || stored[0] < linkMark {
		return stored, basis{plain: stored}, nil
	}
	if stored[0] == sealedMark {
		plain, err = s.open(id, stored)
		return plain, basis{}, err
	}
	extends := true
	for rest := stored; len(rest) > 0; {
		length, size := binary.Uvarint(rest[1:])
		if rest = rest[1+max(size, 0):]; size <= 0 || length > uint64(len(rest)) {
			return nil, basis{}, errCutShort
		}
		patch, byOther, err := s.openAny(id, rest[:length])
		if err == nil {
			plain, err = codec.Patch(plain, patch)
		}
		if err != nil {
			return nil, basis{}, err
		}
		rest, extends = rest[length:], extends && !byOther
	}
	if extends {
		base = basis{plain, len(stored)}
	}
	return plain, base, nil
}
