package shuffle

import "petrel.example/petrel/internal/crypto/group"

// These methods return the memory of a shuffler's secrets.

// GetDestinations returns the output row of each input row, if there is one range.
func (s *Shuffler) GetDestinations() []uint32         { return s.routes.slots }
func (s *Shuffler) GetSources() []uint32              { return s.routes.sources }
func (s *Shuffler) GetFirstRandomizer() *group.Scalar { return &s.getHalfRandomizers(0, 1)[0] }

// ListIdleBuffers also returns the number of all buffers.
func (s *Shuffler) ListIdleBuffers() (buffers [][]byte, totalCount int) {
	for _, buffer := range s.buffers.idle {
		buffers = append(buffers, buffer)
	}
	return buffers, s.buffers.totalCount
}

func (s *Shuffler) GetPoint(row, column int) *group.CompactPoint {
	return &s.getPoints(column, row, row+1)[0]
}

// GetWeight returns the secret weight of a row.
func (s *InputSum) GetWeight(row int) *group.Scalar {
	return new(s.seed.DeriveKeyedWeight(s.getKey(row)))
}
