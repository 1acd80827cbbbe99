package shuffle

import "petrel.example/petrel/internal/crypto/group"

// These methods return the memory of a shuffler's secrets.

func (s *Shuffler) GetDestinations() []uint32         { return s.destinations }
func (s *Shuffler) GetSources() []uint32              { return s.proofState.sources }
func (s *Shuffler) GetFirstRandomizer() *group.Scalar { return &s.getHalfRandomizers(0, 1)[0] }

func (s *Shuffler) GetOutputBuffer(column int) []byte { return s.getOutputBuffer(column) }

func (s *Shuffler) GetPoint(row, column int) *group.CompactPoint {
	return &s.getPoints(column, row, row+1)[0]
}

// GetWeight returns the secret weight of a row.
func (s *InputSum) GetWeight(row int) *group.Scalar {
	return new(s.seed.DeriveKeyedWeight(s.getKey(row)))
}
