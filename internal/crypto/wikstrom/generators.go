package wikstrom

import (
	"context"

	"petrel.example/petrel/internal/crypto/generators"
)

var chainGenerator, getRowGenerators = generators.H, generators.GetVector

// GrowGenerators derives the generators for rowCount rows ahead of time. It is optional.
func GrowGenerators(ctx context.Context, rowCount int) error {
	_, err := getRowGenerators(ctx, rowCount)
	return err
}
