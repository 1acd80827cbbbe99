package bayergroth

import (
	"context"
	"errors"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
)

// The tests of package shuffle check the proofs themselves, against package prooftest.

func TestProveConsumesAndWipesTheProver(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	witness := Witness{GetOutput: func(int, int) *group.CompactPoint { return group.CompactIdentity }, GetRandomizer: func(int) group.Scalar { return *one }}
	for _, ctx := range []context.Context{t.Context(), cancelled} {
		prover, err := NewProver(t.Context(), partition.NewWhole(3), []uint32{2, 0, 1})
		if err != nil {
			t.Fatal(err)
		}
		secrets := append(slices.Clone(prover.vectors), prover.powerBlinds[:], prover.multiExponentiation.randomizers[:])
		statement := Statement{Transcript: fiatshamir.New("test"), Key: generators.H, Part: partition.NewWhole(3)}
		if _, err := prover.Prove(ctx, statement, witness); !errors.Is(err, ctx.Err()) {
			t.Errorf("Prove returned %v, expected %v", err, ctx.Err())
		}
		if slices.ContainsFunc(slices.Concat(secrets...), func(s group.Scalar) bool { return s.Equal(new(group.Scalar)) != 1 }) {
			t.Error("a secret survives Prove")
		}
		if _, err := prover.Prove(t.Context(), statement, witness); !errors.Is(err, ErrProverConsumed) {
			t.Errorf("a second Prove returned %v, expected ErrProverConsumed", err)
		}
	}
}
