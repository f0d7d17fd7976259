package sdp

import "bytes"

// NamesSuite reports whether encoded data may hold an SRTP key. A key is always stored with the name of its suite.
func NamesSuite(data []byte) bool { return bytes.Contains(data, []byte("AES_")) }
