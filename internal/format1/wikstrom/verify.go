package wikstrom

import (
	"context"
	"errors"
	"io"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
)

// The causes of an InvalidStageError, besides *elgamal.InvalidRowError.
var (
	ErrInvalidEncoding      = batch.ErrInvalidEncoding
	ErrCommitmentEquation   = errors.New("permutation commitment equation S1 or S3 does not hold")
	ErrProductEquation      = errors.New("challenge product equation S2 does not hold")
	ErrReencryptionEquation = errors.New("re-encryption equation S4 does not hold")
	ErrChainEquation        = errors.New("commitment chain equation S5 does not hold")
)

// pendingProof is a proof that satisfies S2 and S5. Its other equations have
// terms in the generators and the lists, which it shares with other proofs.
type pendingProof struct {
	source    io.ReaderAt
	rowCount  int
	layout    layout
	rowSeed   fiatshamir.Seed // Of the u_j.
	challenge *group.Scalar   // c

	// The verifier's secret random weights: α multiplies S1, S3 and S4 in the
	// sum over a chain's proofs, and β multiplies S1 in its sum with S3.
	proofWeight, sumWeight group.Scalar
}

// openProof checks S2 and S5, and adds to sum the terms of S1, S3 and S4 that
// involve neither the H_i nor a list.
func openProof(ctx context.Context, key *elgamal.PublicKey, stage Stage, sum *residual) (*pendingProof, error) {
	weightSeed := fiatshamir.NewRandomSeed()
	proof := &pendingProof{
		source:      stage.Proof,
		rowCount:    stage.Statement.RowCount,
		layout:      newLayout(stage.Statement.RowCount),
		proofWeight: weightSeed.DeriveWeight(0),
		sumWeight:   weightSeed.DeriveWeight(1),
	}
	noncePoints, responses, lastChainPoint, err := proof.readFinalValues()
	if err != nil {
		return nil, err
	}
	challenger := newChallenger(key, stage.Statement, stage.Proof)
	if proof.rowSeed, err = challenger.deriveRowSeed(); err != nil {
		return nil, err
	}
	if proof.challenge, err = challenger.deriveChallenge(); err != nil {
		return nil, err
	}
	commitmentSum, challengeProduct, err := proof.sumCommitments(ctx)
	if err != nil {
		return nil, err
	}
	if err := proof.checkChain(ctx); err != nil {
		return nil, err
	}

	// (S2) s_2 G = T_2 + c (Ĉ_N-1 - (Π u_j) H)
	opened := batch.SubtractPoints(lastChainPoint, batch.MultiplyPoint(challengeProduct, generators.H))
	if batch.MultiplyGenerator(&responses[1]).Equal(batch.AddPoints(noncePoints[1], batch.MultiplyPoint(proof.challenge, opened))) != 1 {
		return nil, ErrProductEquation
	}

	// (S3) + β (S1), without Σ (s'_i + βc) H_i on the left:
	//	(s_3 + β s_1) G = T_3 + β T_1 + c Σ (u_j + β) C_j
	response := responses[2]
	addProduct(&response, &proof.sumWeight, &responses[0])
	right := batch.AddPoints(noncePoints[2], batch.MultiplyPoint(&proof.sumWeight, noncePoints[0]), batch.MultiplyPoint(proof.challenge, commitmentSum))
	difference := batch.SubtractPoints(batch.MultiplyGenerator(&response), right)
	sum.commitment.Add(&sum.commitment, batch.MultiplyPoint(&proof.proofWeight, difference))

	// (S4) without the lists: -s_4 K = T_4. One s_4 serves all columns.
	for column, base := range key.GetBases() {
		terms := batch.AddPoints(batch.MultiplyPoint(&responses[3], base), noncePoints[3+column])
		sum.reencryption[column].Subtract(&sum.reencryption[column], batch.MultiplyPoint(&proof.proofWeight, terms))
	}
	return proof, nil
}

// readFinalValues returns T_1 to T_4, s_1 to s_4, and Ĉ_N-1.
func (p *pendingProof) readFinalValues() (noncePoints []*group.Point, responses []group.Scalar, lastChainPoint *group.Point, err error) {
	const pointsSize = chainEntrySize + noncePointsSize
	data, err := new(batch.Buffer).Read(p.source, p.layout.noncePoints-chainEntrySize, pointsSize+finalResponsesSize)
	if err != nil {
		return nil, nil, nil, err
	}
	points, err := batch.DecodePoints(data[:pointsSize])
	if err != nil {
		return nil, nil, nil, err
	}
	responses = make([]group.Scalar, finalResponseCount)
	return points[2:], responses, points[0], batch.DecodeScalars(responses, data[pointsSize:])
}

// readPoints sets space.points to rows [start, end) of the part of the proof at offset.
func (p *pendingProof) readPoints(space *workspace, offset int64, columnCount, start, end int) error {
	rowSize := columnCount * group.PointSize
	data, err := space.buffer.Read(p.source, offset+int64(start)*int64(rowSize), (end-start)*rowSize)
	if err != nil {
		return err
	}
	if space.points.Decode(data, columnCount) != nil {
		return ErrInvalidEncoding
	}
	return nil
}

// Offsets of ŝ_i and s'_i in the responses of a row.
const (
	chainResponseOffset = 0
	rowResponseOffset   = group.ScalarSize
)

// readResponses returns the response at offset of each row in [start, end), in space.responses.
func (p *pendingProof) readResponses(space *workspace, offset, start, end int) ([]group.Scalar, error) {
	data, err := space.buffer.Read(p.source, p.layout.rowResponses+int64(start)*rowResponsesSize, (end-start)*rowResponsesSize)
	responses := space.responses[:end-start]
	for i := 0; i < len(responses) && err == nil; i++ {
		err = batch.DecodeScalars(responses[i:i+1], data[i*rowResponsesSize+offset:])
	}
	return responses, err
}

// addRowResponses adds α s'_i to scalars[i-start], for rows i from start on.
func (p *pendingProof) addRowResponses(space *workspace, scalars []group.Scalar, start int) error {
	responses, err := p.readResponses(space, rowResponseOffset, start, start+len(scalars))
	if err != nil {
		return err
	}
	for i := range scalars {
		addProduct(&scalars[i], &p.proofWeight, &responses[i])
	}
	return nil
}

// sumCommitments returns Σ (u_j + β) C_j and Π u_j.
func (p *pendingProof) sumCommitments(ctx context.Context) (*group.Point, *group.Scalar, error) {
	var mutex sync.Mutex
	product := batch.NewScalar(1)
	sums, err := varTimeSumChunks(ctx, p.rowCount, sumShape{1, group.ShortScalarBits + 1},
		func(space *workspace, start, end int) ([]group.Scalar, error) {
			scalars, chunkProduct := space.scalars[:end-start], batch.NewScalar(1)
			for j := range scalars {
				challenge := p.rowSeed.DeriveWeight(start + j)
				chunkProduct.Multiply(chunkProduct, &challenge)
				scalars[j].Add(&challenge, &p.sumWeight)
			}
			mutex.Lock()
			product.Multiply(product, chunkProduct)
			mutex.Unlock()
			return scalars, p.readPoints(space, 0, 1, start, end)
		})
	if err != nil {
		return nil, nil, err
	}
	return sums[0], product, nil
}

// checkChain checks the sum of (S5) over all rows, with random weights w_i and w_N = 0:
//
//	(Σ w_i ŝ_i) G + w_0 s'_0 H + Σ (w_i+1 s'_i+1 - c w_i) Ĉ_i = Σ w_i T̂_i
func (p *pendingProof) checkChain(ctx context.Context) error {
	weightSeed := fiatshamir.NewRandomSeed()
	negatedChallenge := new(group.Scalar).Negate(p.challenge)
	shapes := []sumShape{{1, group.FullScalarBits}, {1, group.ShortScalarBits}} // Of the Ĉ_i and the T̂_i.
	var mutex sync.Mutex
	var responseSum, firstTerm group.Scalar // Σ w_i ŝ_i and w_0 s'_0.
	sums, err := varTimeAccumulate(ctx, p.rowCount, shapes, func(space *workspace, accumulators []*group.Accumulator, start, end int) error {
		// scalars[i+1] belongs to Ĉ_start+i. The last one needs the next chunk's first row.
		count := end - start
		weights, scalars := space.weights[:count+1], space.scalars[:count+1]
		rowResponses, err := p.readResponses(space, rowResponseOffset, start, min(end+1, p.rowCount))
		if err != nil {
			return err
		}
		clear(scalars)
		for i := range rowResponses {
			weights[i] = weightSeed.DeriveWeight(start + i)
			scalars[i].Multiply(&weights[i], &rowResponses[i])
		}
		if start == 0 {
			firstTerm = scalars[0]
		}
		chainResponses, err := p.readResponses(space, chainResponseOffset, start, end)
		if err != nil {
			return err
		}
		var chunkSum group.Scalar
		for i := range count {
			addProduct(&scalars[i+1], negatedChallenge, &weights[i])
			addProduct(&chunkSum, &weights[i], &chainResponses[i])
		}
		mutex.Lock()
		responseSum.Add(&responseSum, &chunkSum)
		mutex.Unlock()

		if err := p.readPoints(space, p.layout.chain, 2, start, end); err != nil {
			return err
		}
		space.operand.SetColumns(&space.points, 0, 1)
		accumulators[0].VarTimeAdd(&space.operand, scalars[1:])
		space.operand.SetColumns(&space.points, 1, 2)
		accumulators[1].VarTimeAdd(&space.operand, weights[:count])
		return nil
	})
	if err != nil {
		return err
	}
	left := batch.AddPoints(batch.MultiplyGenerator(&responseSum), batch.MultiplyPoint(&firstTerm, generators.H), sums[0])
	if left.Equal(sums[1]) != 1 {
		return ErrChainEquation
	}
	return nil
}
