package webrtc

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/alert"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// KeyBlock protects the records that follow a handshake: the server's key and IV, and then the client's.
type KeyBlock []byte

// cipher returns nil if the keys are not known.
func (k KeyBlock) cipher() *ciphersuite.GCM {
	const half = keySize + ivSize
	if len(k) != 2*half {
		return nil
	}
	cipher, _ := ciphersuite.NewGCM(k[:keySize], k[keySize:half], k[half:][:keySize], k[half+keySize:]) // The sizes are right.
	return cipher
}

func recordsIn(datagram []byte) iter.Seq2[recordlayer.Header, []byte] {
	return func(yield func(recordlayer.Header, []byte) bool) {
		records, _ := recordlayer.UnpackDatagram(datagram)
		for _, record := range records {
			if header := (recordlayer.Header{}); header.Unmarshal(record) == nil && !yield(header, record) {
				return
			}
		}
	}
}

// Closes reports whether a datagram has the client's own close_notify.
func (k KeyBlock) Closes(datagram []byte) bool {
	cipher := k.cipher()
	for header, record := range recordsIn(datagram) {
		if cipher == nil || header.ContentType != protocol.ContentTypeAlert || header.Epoch != 1 {
			continue
		}
		var said alert.Alert
		plain, err := cipher.Decrypt(recordlayer.Header{}, slices.Clone(record))
		return err == nil && said.Unmarshal(plain[recordlayer.FixedHeaderSize:]) == nil && said.Description == alert.CloseNotify
	}
	return false
}

// Copy tells a client's copies of a flight apart. It is the number of the last plain record, and so rises with each.
type Copy uint16

// CopyOf returns that of a client's datagram.
func CopyOf(datagram []byte) (last Copy) {
	for header := range recordsIn(datagram) {
		if header.Epoch == 0 {
			last = Copy(header.SequenceNumber)
		}
	}
	return last
}

// Answer returns one of our flights with new numbers for its records (RFC 6347 §4.2.4). They follow from the client's, so they
// rise from one holder to the next without being saved. An encrypted record keeps its number unless the keys are given.
func (c Copy) Answer(flight []byte, keys KeyBlock) (answer []byte) {
	for header, record := range recordsIn(flight) {
		if header.Epoch == 0 {
			record = renumbered(record, uint32(c)*(greetingMessages+1)+uint32(header.SequenceNumber))
		} else if resealed := keys.reseal(header, record, c); resealed != nil {
			record = resealed
		}
		answer = append(answer, record...)
	}
	return answer
}

func renumbered(record []byte, sequence uint32) []byte {
	const lowWord = 7 // After the type, the version, the epoch and the number's high 16 bits.
	record = slices.Clone(record)
	binary.BigEndian.PutUint32(record[lowWord:], sequence)
	return record
}

func (k KeyBlock) reseal(header recordlayer.Header, record []byte, c Copy) []byte {
	clients := slices.Concat(k[len(k)/2:], k[:len(k)/2]).cipher()
	if clients == nil {
		return nil
	}
	plain, err := clients.Decrypt(recordlayer.Header{}, slices.Clone(record))
	if err != nil {
		return nil
	}
	header.SequenceNumber = uint64(c)
	sealed, _ := k.cipher().Encrypt(&recordlayer.RecordLayer{Header: header}, renumbered(plain, uint32(c)))
	return sealed
}
