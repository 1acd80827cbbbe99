package decrypt

import (
	"context"
	"fmt"
	"io"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

// WriteShare writes the decryption share of slice to output, in order. The caller
// must have verified the chain that ends in list: a share of any other list can
// reveal its senders. prepared may be nil.
func (k *KeyShare) WriteShare(ctx context.Context, slice Slice, list *elgamal.Columns, prepared *PreparedShare, output io.Writer) error {
	if err := slice.checkList(list); err != nil {
		return err
	}
	return k.writeSegments(ctx, slice.newLayout(list), prepared, output)
}

func (k *KeyShare) writeSegments(ctx context.Context, rows *layout, prepared *PreparedShare, output io.Writer) error {
	return rows.writeSegments(ctx, output, func(segment *segment) ([]byte, error) {
		if err := segment.readFirstColumn(); err != nil {
			return nil, err
		}
		data := segment.buffer.Resize(segment.getElementsSize() + proofSize)
		elements, proof := data[:segment.getElementsSize()], data[segment.getElementsSize():]
		if prepared.hasElements(k, segment) {
			copy(elements, prepared.getElements(segment))
		} else {
			k.encodeElements(segment, elements)
		}
		k.proveSegment(segment, elements, proof)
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
	segment.result.MultiplyByKeys(&segment.firstColumn, halves[:])
	segment.result.EncodeDoubled(elements)
}

// proveSegment writes the Chaum-Pedersen proof for x = Σ f_j x_j on the bases G
// and E = Σ e_i A_i: T_1 = wG, T_2 = wE, s = w + cx.
func (k *KeyShare) proveSegment(segment *segment, elements, proof []byte) {
	challenger := segment.newChallenger(k.operator, k.committee.getPublicShares[k.operator-1](), elements)
	base := segment.firstColumn.VarTimeSumRows(challenger.rowWeights)[0]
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
	keyShare    *KeyShare
	start, end  int
	firstColumn []group.CompactPoint
	elements    []byte
}

// PrepareShare does most of the work of WriteShare for the rows [start, end). It
// reads only the first column of list, which may be its only one.
func (k *KeyShare) PrepareShare(ctx context.Context, list *elgamal.Columns, start, end int) (*PreparedShare, error) {
	if start < 0 || end <= start {
		return nil, fmt.Errorf("decrypt: slice [%d, %d) is not a non-empty range", start, end)
	}
	prepared := &PreparedShare{k, start, end, make([]group.CompactPoint, end-start), make([]byte, (end-start)*shareRowSize)}
	err := Slice{Start: start, End: end}.newLayout(list).forEachSegment(ctx, func(segment *segment) error {
		if err := segment.readFirstColumn(); err != nil {
			return err
		}
		segment.firstColumn.Store(prepared.getFirstColumn(segment))
		k.encodeElements(segment, prepared.getElements(segment))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return prepared, nil
}

func (p *PreparedShare) getFirstColumn(segment *segment) []group.CompactPoint {
	return p.firstColumn[segment.start-p.start : segment.end-p.start]
}

func (p *PreparedShare) getElements(segment *segment) []byte {
	return p.elements[(segment.start-p.start)*shareRowSize:][:segment.getElementsSize()]
}

// hasElements reports whether p was computed by keyShare from exactly segment.firstColumn.
func (p *PreparedShare) hasElements(keyShare *KeyShare, segment *segment) bool {
	if p == nil || p.keyShare != keyShare || segment.start < p.start || segment.end > p.end {
		return false
	}
	firstColumn := make([]group.CompactPoint, segment.end-segment.start)
	segment.firstColumn.Store(firstColumn)
	return slices.Equal(firstColumn, p.getFirstColumn(segment))
}

// Format implements fmt.Formatter, so that no verb prints the elements.
func (p PreparedShare) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "prepared share of rows [%d, %d)", p.start, p.end)
}
