package pennyrail

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"time"
)

// NewKey makes a fresh idempotency key. Make one for each payment, and store it before the first attempt.
func NewKey() string {
	bits := make([]byte, 16)
	rand.Read(bits)
	return uuidV7(time.Now(), bits)
}

// KeyFor gives the key of one of the caller's own orders. It is the same in every process, language and release.
// The time must be the one stored with the order, to the millisecond: any other gives another key, and pays again.
func KeyFor(order string, created time.Time) string {
	bits := sha256.Sum256([]byte(order))
	return uuidV7(created, bits[:])
}

func uuidV7(date time.Time, bits []byte) string {
	bits[6] = bits[6]&0x0f | 0x70 // the version
	bits[8] = bits[8]&0x3f | 0x80 // the variant
	ms := date.UnixMilli()
	return fmt.Sprintf("%08x-%04x-%x-%x-%x", ms>>16, ms&0xffff, bits[6:8], bits[8:10], bits[10:16])
}
