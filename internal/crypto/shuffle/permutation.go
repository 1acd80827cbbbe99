package shuffle

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
)

// drawPermutation is a Fisher-Yates shuffle with unbiased indices from the system CSPRNG.
func drawPermutation(rowCount int) []uint32 {
	var source systemSource
	defer clear(source.buffer[:])
	random, permutation := rand.New(&source), make([]uint32, rowCount)
	for i := range uint32(rowCount) {
		j := random.Uint32N(i + 1)
		permutation[i] = permutation[j]
		permutation[j] = i
	}
	return permutation
}

// systemSource is the system CSPRNG as a buffered source for math/rand/v2.
type systemSource struct {
	buffer [4096]byte
	unread []byte
}

func (s *systemSource) Uint64() uint64 {
	if len(s.unread) == 0 {
		s.unread = s.buffer[:]
		cryptorand.Read(s.unread)
	}
	value := binary.LittleEndian.Uint64(s.unread)
	s.unread = s.unread[8:]
	return value
}
