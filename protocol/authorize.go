package protocol

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/parallel"
)

// maxConcurrentSignatures hides the latency of a remote signer.
const maxConcurrentSignatures = 32

// AuthorizeSubmissions is Submission.Authorize for many submissions and for any
// Ed25519 signer that is safe for concurrent use, such as a key in an HSM. After
// an error no submission has changed.
func AuthorizeSubmissions(networkID Hash, submissions []*Submission, signer crypto.Signer) error {
	publicKey, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(publicKey) != ed25519.PublicKeySize {
		return fmt.Errorf("the issuer key has type %T, expected Ed25519", signer.Public())
	}
	if key, isInMemory := signer.(ed25519.PrivateKey); isInMemory {
		return parallel.For(context.Background(), len(submissions), func(_, index int) error {
			submissions[index].Authorize(networkID, key)
			return nil
		})
	}
	signatures := make([][]byte, len(submissions))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(maxConcurrentSignatures)
	for index := 0; index < len(submissions) && ctx.Err() == nil; index++ {
		group.Go(func() (err error) {
			message := submissions[index].encodeAuthorization(networkID)
			signatures[index], err = signer.Sign(rand.Reader, message, crypto.Hash(0))
			if err == nil && !ed25519.Verify(publicKey, message, signatures[index]) {
				return fmt.Errorf("%w: expected pure Ed25519, without prehashing, under the signer's public key", ErrInvalidIssuerSignature)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("issuer signer: %w", err)
	}
	issuerID := computeIssuerID(PublicKey(publicKey))
	for index, submission := range submissions {
		copy(submission[issuerOffset:], issuerID[:])
		copy(submission[issuerSignatureOffset:], signatures[index])
	}
	return nil
}
