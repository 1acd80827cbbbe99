package decrypt

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// PlaintextRowSize is the size in bytes of M_1 to M_9, one row of a plaintext file.
const PlaintextRowSize = shareRowSize

// CombineSlice verifies exactly threshold shares of slice by distinct operators,
// and writes its plaintext file to output in order, while the shares arrive.
func (c *Committee) CombineSlice(ctx context.Context, slice Slice, list *elgamal.Columns, shares []Share, output io.Writer) error {
	if err := slice.checkList(list); err != nil {
		return err
	}
	return c.combineSegments(ctx, slice.newLayout(list), shares, output)
}

// combineSegments makes one call of output.Write for each segment.
func (c *Committee) combineSegments(ctx context.Context, rows *layout, shares []Share, output io.Writer) error {
	operators, err := c.listOperators(shares)
	if err != nil {
		return err
	}
	commonFactor, coefficients := computeCoefficients(c.CountOperators(), operators)
	return rows.writeSegments(ctx, output, func(segment *segment) ([]byte, error) {
		for _, share := range shares {
			if share.SkipsProofs {
				continue
			}
			if err := c.verifySegment(segment, share); err != nil {
				return nil, err
			}
		}
		encodings := segment.output.Resize(segment.getElementsSize())
		for start := segment.start; start < segment.end; start += blockRowCount {
			end := min(start+blockRowCount, segment.end)
			terms, err := segment.readTerms(shares, start, end)
			if err == nil {
				err = rows.readRows(&segment.rows, &segment.buffer, start, end, elgamal.ColumnCount)
			}
			if err != nil {
				return nil, err
			}
			// M_ij = B_ij - commonFactor Σ_k coefficients[k] D_kij
			sum := terms[0]
			sum.VarTimeCombine(coefficients, terms)
			sum.VarTimeCombine([]*big.Int{commonFactor}, []*group.Matrix{sum})
			segment.result.SetColumns(&segment.rows, 1, elgamal.ColumnCount)
			segment.result.Subtract(&segment.result, sum)
			segment.result.Encode(segment.getRows(encodings, start, end))
		}
		return encodings, segment.waitForProofs(shares)
	})
}

// waitForProofs returns once each of shares has arrived up to the end of s. An author could
// otherwise corrupt the plaintexts, and withhold the skipped proof whose verification would name it.
func (s *segment) waitForProofs(shares []Share) error {
	for _, share := range shares {
		if _, err := s.buffer.Read(share.Data, s.getOffset()+int64(s.getElementsSize()), proofSize); err != nil {
			return &ShareReadError{Operator: share.Operator, Cause: err}
		}
	}
	return nil
}

// readTerms returns D_ij of each share, for the rows [start, end) of s.
func (s *segment) readTerms(shares []Share, start, end int) ([]*group.Matrix, error) {
	for len(s.terms) < len(shares) {
		s.terms = append(s.terms, new(group.Matrix))
	}
	for k, share := range shares {
		data, err := s.buffer.Read(share.Data, s.getOffset()+int64(start-s.start)*shareRowSize, (end-start)*shareRowSize)
		if err != nil {
			return nil, &ShareReadError{Operator: share.Operator, Cause: err}
		}
		if s.terms[k].Decode(data, elgamal.KeyCount) != nil {
			return nil, &InvalidShareError{Operator: share.Operator, Segment: s.index, Cause: ErrInvalidEncoding}
		}
	}
	return s.terms[:len(shares)], nil
}

// ExtractPayloads sets getTarget(row) to the payload of each of the rowCount rows of a
// plaintext file. The file must have passed VerifyCheckRow before anybody acts on them.
func ExtractPayloads(ctx context.Context, plaintexts io.ReaderAt, rowCount int, getTarget func(row int) *elgamal.Payload) error {
	buffers := make([]batch.Buffer, parallel.CountWorkers(rowCount))
	const rowsPerRead = 256
	return parallel.ForBlocks(ctx, rowCount, rowsPerRead, func(worker, start, end int) error {
		encodings, err := readPlaintexts(&buffers[worker], plaintexts, start, end)
		if err != nil {
			return err
		}
		for i := range end - start {
			*getTarget(start + i) = elgamal.ExtractPayload(encodings[i*PlaintextRowSize:])
		}
		return nil
	})
}

func readPlaintexts(buffer *batch.Buffer, plaintexts io.ReaderAt, start, end int) ([]byte, error) {
	encodings, err := buffer.Read(plaintexts, int64(start)*PlaintextRowSize, (end-start)*PlaintextRowSize)
	if err != nil {
		return nil, fmt.Errorf("decrypt: plaintexts: %w", err)
	}
	return encodings, nil
}

// listOperators returns the operators of shares, which must be a quorum.
func (c *Committee) listOperators(shares []Share) ([]int, error) {
	if len(shares) != c.threshold {
		return nil, fmt.Errorf("decrypt: got %d shares, expected %d", len(shares), c.threshold)
	}
	var operators []int
	for _, share := range shares {
		if err := c.checkOperator(share.Operator); err != nil {
			return nil, err
		}
		if slices.Contains(operators, share.Operator) {
			return nil, fmt.Errorf("decrypt: operator %d has more than one share", share.Operator)
		}
		operators = append(operators, share.Operator)
	}
	return operators, nil
}

// computeCoefficients returns, for each operator k in the set S of operators,
// the Lagrange coefficient at 0 times the divisor of k's key share,
//
//	k!(n-k)! Π m/(m-k)  over m in S except k,
//
// as commonFactor times coefficients[index of k]. These are integers, because the
// product of |m-k| over all m from 1 to n except k is (k-1)!(n-k)!.
func computeCoefficients(operatorCount int, operators []int) (commonFactor *big.Int, coefficients []*big.Int) {
	commonFactor = new(big.Int)
	for _, operator := range operators {
		numerator, denominator := new(big.Int).MulRange(1, int64(operator)), big.NewInt(1)
		numerator.Mul(numerator, new(big.Int).MulRange(1, int64(operatorCount-operator)))
		for _, other := range operators {
			if other != operator {
				numerator.Mul(numerator, big.NewInt(int64(other)))
				denominator.Mul(denominator, big.NewInt(int64(other-operator)))
			}
		}
		coefficients = append(coefficients, numerator.Quo(numerator, denominator))
		commonFactor.GCD(nil, nil, commonFactor, numerator)
	}
	for _, coefficient := range coefficients {
		coefficient.Quo(coefficient, commonFactor)
	}
	return commonFactor, coefficients
}
