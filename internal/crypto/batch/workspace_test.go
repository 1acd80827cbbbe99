package batch

import (
	"errors"
	"testing"

	"petrel.example/petrel/internal/crypto/field/fieldtest"
)

func TestWorkspacesAreWipedAfterAnError(t *testing.T) {
	fieldtest.ExpectWipedPool(t, &workspaces)
	errInjected := errors.New("injected error")
	err := ForEachBlock(t.Context(), 100, func(space *Workspace, start, end int) error {
		space.Points.Reset(end-start, 1)
		space.Operand.Double(&space.Points)
		space.Operand.Store(space.Block[:end-start])
		FillRandom(space.Scalars[:])
		space.Buffer.Resize(2)[1] = 1
		space.Buffer.Resize(1)
		return errInjected
	})
	if err != errInjected {
		t.Errorf("ForEachBlock returned %v, expected the injected error", err)
	}
}
