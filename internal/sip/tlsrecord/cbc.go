package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha1" // The CBC suites that older phones offer have no other MAC.
	"crypto/subtle"
	"hash"
	"slices"
)

const macSize, maxPadding = sha1.Size, 255

// chained protects records with AES-CBC and HMAC-SHA1 (RFC 5246 §6.2.3.2). A record's body is:
//
//	| IV | content | MAC | padding | length of the padding |
//
// All but the IV is encrypted. Each record has an IV of its own, so nothing but its number follows from the last.
type chained struct {
	block cipher.Block
	mac   hash.Hash
}

func newChained(keys Keys) (*chained, error) {
	block, err := aes.NewCipher(keys.Key)
	return &chained{block, hmac.New(sha1.New, keys.MAC)}, err
}

func (c *chained) sign(additional, content []byte) []byte {
	c.mac.Reset()
	c.mac.Write(additional)
	c.mac.Write(content)
	return c.mac.Sum(nil)
}

func (c *chained) seal(additional, content []byte) (body []byte) {
	padding := aes.BlockSize - 1 - (len(content)+macSize)%aes.BlockSize
	body = slices.Concat(make([]byte, aes.BlockSize), content, c.sign(additional, content), slices.Repeat([]byte{byte(padding)}, padding+1))
	iv, text := body[:aes.BlockSize], body[aes.BlockSize:]
	_, _ = rand.Read(iv)
	cipher.NewCBCEncrypter(c.block, iv).CryptBlocks(text, text)
	return body
}

// open gives bad padding and a bad MAC the same error, after the same amount of hashing. Otherwise whoever can change
// records could learn their text from the time that this takes (the attack "Lucky Thirteen").
func (c *chained) open(body []byte, additional func(size int) []byte) (content []byte, err error) {
	if len(body)%aes.BlockSize != 0 || len(body) <= aes.BlockSize+macSize {
		return nil, errBadRecord
	}
	text := body[aes.BlockSize:]
	cipher.NewCBCDecrypter(c.block, body[:aes.BlockSize]).CryptBlocks(text, text)
	longest, padding := len(text)-macSize-1, int(text[len(text)-1])
	sound := subtle.ConstantTimeLessOrEq(padding, longest)
	for back := 1; back <= min(maxPadding, longest); back++ {
		sound &= subtle.ConstantTimeByteEq(text[len(text)-1-back], byte(padding)) | subtle.ConstantTimeLessOrEq(padding+1, back)
	}
	size := longest - subtle.ConstantTimeSelect(sound, padding, 0)
	header := additional(size)
	sound &= subtle.ConstantTimeCompare(c.sign(header, text[:size]), text[size:][:macSize])
	var filler [maxPadding + 2*sha1.BlockSize]byte
	c.mac.Reset()
	c.mac.Write(filler[:sha1.BlockSize*(1+hashBlocks(len(header)+longest)-hashBlocks(len(header)+size))])
	if sound != 1 {
		return nil, errBadRecord
	}
	return text[:size], nil
}

// hashBlocks is how many blocks SHA-1 works through for a message, to which it adds at least nine bytes.
func hashBlocks(size int) int { return (size + 9 + sha1.BlockSize - 1) / sha1.BlockSize }
