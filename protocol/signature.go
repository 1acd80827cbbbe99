package protocol

import (
	"errors"
	"fmt"
	"sync"

	"github.com/hdevalence/ed25519consensus"

	"petrel.example/petrel/internal/platform/canonical"
)

// Errors of signature checks.
var (
	ErrUnknownOperator  = errors.New("operator is not in the roster")
	ErrInvalidSignature = errors.New("invalid signature")
	ErrRepeatedSigner   = errors.New("repeated signer")
	ErrNoQuorum         = errors.New("too few signers")
)

// ErrMalformed marks a value that breaks a rule of its format.
var ErrMalformed = canonical.ErrMalformed

// EncodeMessage returns the bytes that operator of the roster rosterID signs for s.
// The ID of the network file's roster is the network ID.
func (s Statement) EncodeMessage(rosterID Hash, operator int) []byte {
	return canonical.NewEncoder("petrel/v1/statement").Append32(rosterID).AppendInt(operator).
		AppendInt(int(s.Type)).AppendUint64(s.Round).AppendUint64(s.Slot).Append32(s.Digest)
}

// Verify implements Verifier with Ed25519 under the rules of ZIP-215.
func (n *Network) Verify(statement Statement, signature Signature) error {
	if signature.Operator < 1 || signature.Operator > len(n.Operators) {
		return fmt.Errorf("%w: index %d", ErrUnknownOperator, signature.Operator)
	}
	key := n.Operators[signature.Operator-1].IdentityKey
	if !ed25519consensus.Verify(key[:], statement.EncodeMessage(n.GetRosterID(), signature.Operator), signature.Bytes[:]) {
		return fmt.Errorf("%w of operator %d", ErrInvalidSignature, signature.Operator)
	}
	return nil
}

// maxCachedSignatures bounds a caching verifier to about 20 MB.
const maxCachedSignatures = 1 << 16

type cacheKey struct {
	statement Statement
	signature Signature
}

type cachingVerifier struct {
	Verifier
	mutex sync.RWMutex
	valid map[cacheKey]struct{}
}

// NewCachingVerifier returns a Verifier that remembers recent valid signatures,
// so that the receipts of one batch, or the lookup proofs of one round, share
// their signature checks. It is safe for concurrent use.
func NewCachingVerifier(verifier Verifier) Verifier {
	cache := &cachingVerifier{Verifier: verifier, valid: map[cacheKey]struct{}{}}
	if selector, isSelector := verifier.(RosterSelector); isSelector {
		return &cachingSelector{cachingVerifier: cache, selector: selector}
	}
	return cache
}

// cachingSelector has a cache for each roster.
type cachingSelector struct {
	*cachingVerifier
	selector RosterSelector
	caches   sync.Map // From a header's roster_id to a *cachingVerifier.
}

func (c *cachingSelector) SelectRoster(round uint64) (_ Verifier, headerRosterID Hash) {
	verifier, rosterID := c.selector.SelectRoster(round)
	cache, isCached := c.caches.Load(rosterID)
	if !isCached {
		cache, _ = c.caches.LoadOrStore(rosterID, &cachingVerifier{Verifier: verifier, valid: map[cacheKey]struct{}{}})
	}
	return cache.(*cachingVerifier), rosterID
}

func (c *cachingVerifier) Verify(statement Statement, signature Signature) error {
	key := cacheKey{statement, signature}
	c.mutex.RLock()
	_, isCached := c.valid[key]
	c.mutex.RUnlock()
	if isCached {
		return nil
	}
	if err := c.Verifier.Verify(statement, signature); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.valid) >= maxCachedSignatures {
		clear(c.valid)
	}
	c.valid[key] = struct{}{}
	return nil
}
