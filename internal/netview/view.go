// Package netview holds what a client has verified about one network: its amendments, keys and
// headers, the operators' addresses and their clock. It sends no request.
package netview

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// View is safe for concurrent use.
type View struct {
	Verifier protocol.Verifier
	Headers  HeaderLog
	// ClockOffset is the operators' time minus the local time, as a time.Duration.
	ClockOffset atomic.Int64
	// ConfirmedFile replaces the addresses of a network file from a mirror, which can give false ones.
	// It is the file that a quorum of the predecessor's operators has served since.
	ConfirmedFile atomic.Pointer[protocol.Network]

	network       *protocol.Network
	configuration atomic.Pointer[protocol.Configuration]
	// mutex guards keys and keyRound, and the replacement of configuration.
	mutex sync.Mutex
	keys  map[protocol.Hash]*epochKey // By key ID, without the first key.
	// keyRound is the round of the highest header whose keys the configuration has.
	keyRound          uint64
	getFirstEncryptor func() (*protocol.Encryptor, error)
	// batchMutexes is indexed by the first byte of a batch's root.
	batchMutexes [256]sync.Mutex
}

// New returns the view that network alone gives.
func New(network *protocol.Network) *View {
	v := &View{Verifier: protocol.NewCachingVerifier(network), network: network}
	v.getFirstEncryptor = sync.OnceValues(func() (*protocol.Encryptor, error) { return protocol.NewEncryptor(network) })
	v.Headers.headers = map[uint64]protocol.SignedHeader{}
	v.configuration.Store(protocol.NewConfiguration(network))
	return v
}

// Network returns the network file.
func (v *View) Network() *protocol.Network { return v.network }

// GetOpenRound returns the label for a submission that is encrypted now.
func (v *View) GetOpenRound() uint64 {
	return max(v.network.OpenRound(time.Now().Add(v.GetClockOffset())), 1)
}

// GetClockOffset returns the operators' time minus the local time.
func (v *View) GetClockOffset() time.Duration { return time.Duration(v.ClockOffset.Load()) }

// VerifyReceipt checks offline that a quorum signed for receipt.SubmissionID.
func (v *View) VerifyReceipt(receipt *protocol.Receipt) error {
	// The receipts of a batch arrive together, and would all miss the signature cache.
	mutex := &v.batchMutexes[receipt.Batch.Root[0]]
	mutex.Lock()
	defer mutex.Unlock()
	return receipt.Verify(v.Verifier)
}

// VerifyHeader checks the signatures of header and logs it.
func (v *View) VerifyHeader(header protocol.SignedHeader) error {
	if err := header.Verify(v.Verifier); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	v.Headers.AddHeader(header)
	return nil
}

// HasEnded reports whether the client has verified the network's last header, which is
// that of the round after final_round, and all of its amendments. The configuration cannot change after it.
func (v *View) HasEnded() bool {
	configuration, latest := v.Configuration(), v.Headers.GetLatestHeader()
	return configuration.LatestSettings().IsAfterFinalRound(latest.Round) &&
		configuration.Hash(latest.Round) == latest.Configuration
}

// HasSuccessor reports whether an adopted amendment names a successor.
func (v *View) HasSuccessor() bool { return !v.Configuration().LatestSettings().Successor.IsZero() }

// Configuration returns the network file with the amendments that the client has verified so far.
func (v *View) Configuration() *protocol.Configuration { return v.configuration.Load() }

// AdoptAmendments verifies document against header, or if that is nil against its own header, whose round it returns.
func (v *View) AdoptAmendments(document *wire.Amendments, header *protocol.Header) (round uint64, err error) {
	if header == nil {
		if document.Header == nil {
			return 0, nil
		}
		if err := v.VerifyHeader(*document.Header); err != nil {
			return 0, err
		}
		header = &document.Header.Header
	}
	configuration, err := protocol.VerifyConfiguration(v.network, document.Amendments, *header)
	if err != nil {
		return 0, err
	} else if err := configuration.VerifyApprovals(v.Verifier); err != nil { // A mirror publishes them.
		return 0, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	current := v.Configuration()
	if len(configuration.Amendments(protocol.MaxRound)) <= len(current.Amendments(protocol.MaxRound)) {
		configuration = current
	}
	v.configuration.Store(configuration.WithKeys(v.adoptKeys(current.Keys(), *header, document)))
	return header.Round, nil
}

// IsAfterLastRound allows for the round after the final one, which is published empty so that expiry proofs exist.
func (v *View) IsAfterLastRound(number uint64) bool {
	return number > 0 && v.Configuration().LatestSettings().IsAfterFinalRound(number-1)
}
