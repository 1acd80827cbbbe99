package decrypt

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/extent"
)

// WriteShare writes the decryption share of slice to output, in order. The caller
// must have verified the chain that ends in list: a share of any other list can
// reveal its senders. prepared may be nil.
func (k *KeyShare) WriteShare(ctx context.Context, slice Slice, list *elgamal.Columns, prepared *PreparedShare, output io.Writer) error {
	if err := slice.checkList(list); err != nil {
		return err
	}
	return k.writeSegments(ctx, slice.newLayout(list), prepared, nil, output)
}

// writeSegments encrypts the share under key, unless that is nil.
func (k *KeyShare) writeSegments(ctx context.Context, rows *layout, prepared *PreparedShare, key *TransferKey, output io.Writer) error {
	return rows.writeSegments(ctx, output, func(segment *segment) ([]byte, error) {
		if err := segment.readFirstColumn(); err != nil {
			return nil, err
		}
		data := segment.buffer.Resize(segment.getElementsSize() + proofSize)
		elements, proof := data[:segment.getElementsSize()], data[segment.getElementsSize():]
		if prepared.hasElements(k, segment) {
			prepared.elements.Read(elements, prepared.getIndex(segment)*shareRowSize)
		} else {
			k.encodeElements(segment, elements)
		}
		k.proveSegment(segment, elements, proof)
		if key != nil {
			key.newStream(segment.getOffset()).XORKeyStream(data, data)
		}
		return data, nil
	})
}

// encodeElements writes D_ij = x_j A_i to elements. It requires segment.firstColumn.
func (k *KeyShare) encodeElements(segment *segment, elements []byte) {
	var halves [elgamal.KeyCount]group.Scalar
	defer clear(halves[:])
	for j := range halves {
		group.HalveScalar(&halves[j], &k.secrets[j])
	}
	// D_ij = 2 (x_j/2) A_i: encoding the double of a point needs no square root.
	for start := segment.start; start < segment.end; start += 3 * blockRowCount {
		end := min(start+3*blockRowCount, segment.end)
		segment.rows.SetRows(&segment.firstColumn, start-segment.start, end-segment.start)
		segment.result.MultiplyByKeys(&segment.rows, halves[:])
		segment.result.EncodeDoubled(segment.getRows(elements, start, end))
	}
}

// proveSegment writes the Chaum-Pedersen proof for x = Σ f_j x_j on the bases G
// and E = Σ e_i A_i: T_1 = wG, T_2 = wE, s = w + cx.
func (k *KeyShare) proveSegment(segment *segment, elements, proof []byte) {
	challenger := segment.newChallenger(k.operator, k.committee.getPublicShares[k.operator-1](), elements)
	// The weights of an encrypted share are secret, so they must select no branch and no window size.
	sum := group.NewAccumulator(1, group.ShortScalarBits, len(challenger.rowWeights))
	sum.VarTimeAdd(&segment.firstColumn, challenger.rowWeights)
	base := sum.VarTimeSum()[0]
	nonces := batch.DrawScalars(1)
	response := &nonces[0] // w, until it is overwritten with s.
	copy(proof, batch.EncodePoints(batch.MultiplyGenerator(response), batch.MultiplyPoint(response, base)))
	challenge := challenger.deriveChallenge(proof[:noncePointsSize])
	for j := range k.secrets {
		var term group.Scalar
		term.Multiply(challenge, &challenger.columnWeights[j]).Multiply(&term, &k.secrets[j])
		response.Add(response, &term)
	}
	copy(proof[noncePointsSize:], response.Bytes())
}

// PreparedShare holds the elements of a share that were computed before its list
// was verified. They leave memory only through WriteShare, and only for rows whose
// points A_i are those of the list that WriteShare is given.
type PreparedShare struct {
	committee   *Committee
	operator    int
	start, end  int
	rows        extent.Set // Those between start and end that the arrays have room for.
	heldRows    extent.Set
	firstColumn *blockpool.Array[group.CompactPoint]
	elements    *blockpool.Array[byte]
}

// PrepareShare does most of the work of WriteShare for slice, of which it needs only the rows and
// the part. It reads only the first column of list, which may be its only one. Finished
// segments survive cancellation, so the caller discards the result after an error too.
func (k *KeyShare) PrepareShare(ctx context.Context, slice Slice, list *elgamal.Columns) (*PreparedShare, error) {
	start, end := slice.Start, slice.End
	if start < 0 || end <= start {
		return nil, fmt.Errorf("decrypt: slice [%d, %d) is not a non-empty range", start, end)
	}
	segments := slice.newLayout(list)
	prepared := &PreparedShare{committee: k.committee, operator: k.operator, start: start, end: end, rows: segments.locateRows()}
	rowCount := int(prepared.rows.GetSize())
	prepared.firstColumn = blockpool.NewArray[group.CompactPoint](rowCount)
	prepared.elements = blockpool.NewArray[byte](rowCount * shareRowSize)
	var mutex sync.Mutex
	return prepared, segments.forEachSegment(ctx, func(segment *segment) error {
		if err := segment.readFirstColumn(); err != nil {
			return err
		}
		prepared.firstColumn.Write(segment.storeFirstColumn(), prepared.getIndex(segment))
		elements := segment.output.Resize(segment.getElementsSize())
		k.encodeElements(segment, elements)
		prepared.elements.Write(elements, prepared.getIndex(segment)*shareRowSize)
		clear(elements)
		mutex.Lock()
		defer mutex.Unlock()
		prepared.heldRows = prepared.heldRows.Add(extent.Extent{Start: int64(segment.start), End: int64(segment.end)})
		return nil
	})
}

func (s *segment) storeFirstColumn() []group.CompactPoint {
	points := make([]group.CompactPoint, s.end-s.start)
	s.firstColumn.Store(points)
	return points
}

// Discard wipes p, unless it is nil. p must not be used again.
func (p *PreparedShare) Discard() {
	if p != nil {
		p.firstColumn.Discard()
		p.elements.Discard()
	}
}

// getIndex returns the index of the first row of segment among the rows of p.
func (p *PreparedShare) getIndex(segment *segment) int {
	return int(p.rows.Intersect(extent.NewSet(0, int64(segment.start))).GetSize())
}

// hasElements reports whether p was computed by a copy of keyShare from exactly segment.firstColumn.
func (p *PreparedShare) hasElements(keyShare *KeyShare, segment *segment) bool {
	if p == nil || p.committee != keyShare.committee || p.operator != keyShare.operator ||
		!p.heldRows.Contains(extent.Extent{Start: int64(segment.start), End: int64(segment.end)}) {
		return false
	}
	firstColumn := make([]group.CompactPoint, segment.end-segment.start)
	p.firstColumn.Read(firstColumn, p.getIndex(segment))
	return slices.Equal(firstColumn, segment.storeFirstColumn())
}

// Format implements fmt.Formatter, so that no verb prints the elements.
func (p PreparedShare) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "prepared share of rows [%d, %d)", p.start, p.end)
}
