package shuffle

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
)

// listFiles is either one file with a whole list, or two with the columns of its projection.
type listFiles []*elgamal.Columns

func (f listFiles) isProjected() bool { return len(f) == bayergroth.ColumnCount }

// listColumns returns a reader for each column of f.
func (f listFiles) listColumns(rowCount int) (columns []msm.ColumnReader, err error) {
	columnCount := elgamal.ColumnCount
	if f.isProjected() {
		columnCount = 1
	}
	for _, file := range f {
		if err := file.CheckShape(rowCount, columnCount); err != nil {
			return nil, err
		}
		for j := range columnCount {
			columns = append(columns, newColumnReader(file, j))
		}
	}
	return columns, nil
}

func newColumnReader(file *elgamal.Columns, column int) msm.ColumnReader {
	return func(points *group.Matrix, buffer *batch.Buffer, start, end int) error {
		return file.ReadRows(points, buffer, start, end, column, column+1)
	}
}

// link is one list with the stages that make claims on it. Either stage may be nil.
type link struct {
	step               string // The prefix of its exchanges, which names the list.
	files              listFiles
	producer, consumer *openedStage
	hint               *Hint // Only for the first list, and then in all ranges or in none.
}

// listColumns returns a reader for each column of the list.
func (l link) listColumns(rowCount int) ([]msm.ColumnReader, error) {
	// registerStage has checked that both stages name the same projection.
	if l.producer != nil && l.consumer != nil {
		if points := cmp.Or(l.producer.OutputPoints, l.consumer.InputPoints); points != nil {
			return points.listColumns(), nil
		}
	}
	return l.files.listColumns(rowCount)
}

// checkLinks checks links concurrently, because one may be waiting for its bytes. It returns the error of the
// first that fails, and cancels the later ones: those may wait for a range in which they have failed.
func (c *projectedChain) checkLinks(ctx context.Context, links []link) error {
	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make([]chan error, len(links))
	for i, link := range links {
		results[i] = make(chan error, 1)
		checks.Go(func() { results[i] <- c.checkLink(ctx, link) })
	}
	for _, result := range results {
		if err := <-result; err != nil {
			return err
		}
	}
	return nil
}

// checkLink checks the producer's output claim and the consumer's input claim, with
// one pass over the list if both hold.
func (c *projectedChain) checkLink(ctx context.Context, l link) error {
	defer l.releaseClaims()
	hasOutputClaim, hasInputClaim := l.producer != nil && !l.producer.IsTrusted, l.consumer != nil && !l.consumer.IsTrusted
	if hasOutputClaim && hasInputClaim {
		seed, err := c.part.DrawSeed(ctx, l.step+"/weight")
		if err != nil {
			return err
		}
		isValid, err := c.evaluateClaim(ctx, l, "merged",
			bayergroth.MergeClaims(l.producer.outputClaim, l.consumer.inputClaim, seed))
		if err != nil || isValid {
			return err
		}
	}
	if hasOutputClaim {
		if isValid, err := c.evaluateClaim(ctx, l, "output", l.producer.outputClaim); !isValid {
			return cmp.Or(err, l.producer.blame(bayergroth.ErrOutputClaim))
		}
	}
	if hasInputClaim && l.hint != nil {
		if isValid, err := c.isProvedByHint(ctx, l.files[0], l.consumer.inputClaim, l.hint); err != nil || isValid {
			return err
		}
	}
	if hasInputClaim {
		if isValid, err := c.evaluateClaim(ctx, l, "input", l.consumer.inputClaim); !isValid {
			return cmp.Or(err, l.consumer.blame(bayergroth.ErrInputClaim))
		}
	}
	return nil
}

// releaseClaims frees the claims on the list of l, which no other link reads. Each holds four bytes for each row.
func (l link) releaseClaims() {
	if l.producer != nil {
		l.producer.outputClaim = nil
	}
	if l.consumer != nil {
		l.consumer.inputClaim = nil
	}
}

// evaluateClaim reports whether claim holds on the projection of the list of l. The
// projection is linear, so for a whole list it projects the sums of the ten columns.
func (c *projectedChain) evaluateClaim(
	ctx context.Context, l link, name string, claim *bayergroth.Claim,
) (bool, error) {
	columns, err := l.listColumns(c.RowCount)
	if err != nil {
		return false, err
	}
	sums, err := msm.VarTimeSumColumns(ctx, columns, c.part.ListRows(c.part.Index), group.FullScalarBits,
		claim.GetWeights)
	if err != nil {
		return false, l.attributeError(err)
	}
	if sums, err = c.part.SumPoints(ctx, l.step+"/"+name, sums); err != nil {
		return false, err
	}
	if l.files.isProjected() {
		return claim.IsSatisfiedBy(bayergroth.Ciphertext(sums)), nil
	}
	return claim.IsSatisfiedBy(c.weights.projectRow(sums)), nil
}

// attributeError blames a point that does not decode on the producer. Without one, it
// blames the consumer of a projection, who hashes encodings of its own making if it is
// honest. The first list of a chain is no shuffler's fault.
func (l link) attributeError(err error) error {
	if _, isInvalid := errors.AsType[*elgamal.InvalidRowError](err); isInvalid {
		if l.producer != nil && !l.producer.IsTrusted {
			return l.producer.blame(err)
		}
		if l.producer == nil && l.files.isProjected() {
			return l.consumer.blame(err)
		}
	}
	return err
}
