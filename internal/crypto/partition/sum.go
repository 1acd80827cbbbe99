package partition

import (
	"bytes"
	"context"
	"fmt"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// gatherEqualSizes is Gather for messages that have the same size in all ranges.
func (p Part) gatherEqualSizes(ctx context.Context, step string, message []byte) ([][]byte, error) {
	messages, err := p.Gather(ctx, step, message)
	if err != nil {
		return nil, err
	}
	if len(messages) != p.CountRanges() {
		return nil, fmt.Errorf("step %q has %d partial results, expected %d", step, len(messages), p.CountRanges())
	}
	for k := range messages {
		if len(messages[k]) != len(message) {
			return nil, fmt.Errorf("step %q: range %d sent %d bytes, expected %d", step, k, len(messages[k]),
				len(message))
		}
	}
	return messages, nil
}

// SumEncodedPoints returns the sums over all ranges of each of the consecutive points in encodings.
func (p Part) SumEncodedPoints(ctx context.Context, step string, encodings []byte) ([]byte, error) {
	messages, err := p.gatherEqualSizes(ctx, step, bytes.Clone(encodings))
	if err != nil {
		return nil, err
	}
	if len(messages) == 1 {
		return messages[0], nil
	}
	var sums, terms group.Matrix
	sums.Reset(len(encodings)/group.PointSize, 1)
	for k, message := range messages {
		// The cause is not wrapped, because callers blame an invalid encoding on another operator.
		if terms.Decode(message, 1) != nil {
			return nil, fmt.Errorf("step %q: range %d sent an invalid point", step, k)
		}
		sums.Add(&sums, &terms)
	}
	result := make([]byte, len(encodings))
	sums.Encode(result)
	return result, nil
}

// SumPoints returns the sums over all ranges of each of points.
func (p Part) SumPoints(ctx context.Context, step string, points []*group.Point) ([]*group.Point, error) {
	if p.CountRanges() == 1 {
		return points, nil
	}
	sums, err := p.SumEncodedPoints(ctx, step, batch.EncodePoints(points...))
	if err != nil {
		return nil, err
	}
	return batch.DecodePoints(sums)
}

// GatherScalars returns the scalars of each range. All ranges pass equally many.
func (p Part) GatherScalars(ctx context.Context, step string, scalars ...group.Scalar) ([][]group.Scalar, error) {
	if p.CountRanges() == 1 { // No copy of a secret remains.
		return [][]group.Scalar{scalars}, nil
	}
	var message []byte
	for i := range scalars {
		message = append(message, scalars[i].Bytes()...)
	}
	messages, err := p.gatherEqualSizes(ctx, step, message)
	if err != nil {
		return nil, err
	}
	gathered := make([][]group.Scalar, len(messages))
	for k := range messages {
		gathered[k] = make([]group.Scalar, len(scalars))
		if batch.DecodeScalars(gathered[k], messages[k]) != nil {
			return nil, fmt.Errorf("step %q: range %d sent an invalid scalar", step, k)
		}
	}
	return gathered, nil
}

// GatherMinimum returns the least value of all ranges. It returns in none before all have called it.
func (p Part) GatherMinimum(ctx context.Context, step string, value byte) (byte, error) {
	messages, err := p.gatherEqualSizes(ctx, step, []byte{value})
	for _, message := range messages {
		value = min(value, message[0])
	}
	return value, err
}

// IsTrueInAll reports whether condition is true in every range. It returns in none before all have called it.
func (p Part) IsTrueInAll(ctx context.Context, step string, condition bool) (bool, error) {
	var value byte
	if condition {
		value = 1
	}
	least, err := p.GatherMinimum(ctx, step, value)
	return least == 1 && err == nil, err
}
