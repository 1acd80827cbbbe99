// Package netview holds what a client has verified about one network: its amendments, keys,
// rosters and headers, the operators' addresses and their clock. It sends no request.
package netview

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// View is safe for concurrent use.
type View struct {
	Headers HeaderLog
	// OnRosterChange, if it is set before any concurrent use, stores the roster changes that network knows.
	OnRosterChange func(network *protocol.Network) error
	// ClockOffset is the operators' time minus the local time, as a time.Duration.
	ClockOffset atomic.Int64
	// ConfirmedFile replaces the addresses of a network file from a mirror, which can give false ones.
	// It is the file that a quorum of the predecessor's operators has served since.
	ConfirmedFile atomic.Pointer[protocol.Network]

	network       *protocol.Network // The file alone.
	rosters       atomic.Pointer[knownRosters]
	rosterMutex   sync.Mutex // It serializes AdoptRosters.
	configuration atomic.Pointer[protocol.Configuration]
	// mutex guards keys, and the replacement of configuration and configuredRound.
	mutex sync.Mutex
	keys  map[protocol.Hash]*epochKey // By key ID, without the first key.
	// configuredRound is the round of the highest header whose amendments and keys the configuration has.
	configuredRound   atomic.Uint64
	getFirstEncryptor func() (*protocol.Encryptor, error)
	// batchMutexes is indexed by the first byte of a batch's root.
	batchMutexes [256]sync.Mutex
}

// New returns the view that network alone gives, with the roster changes that it knows.
func New(network *protocol.Network) *View {
	v := &View{network: network.GetFile()}
	v.getFirstEncryptor = sync.OnceValues(func() (*protocol.Encryptor, error) { return protocol.NewEncryptor(v.network) })
	v.Headers.headers, v.Headers.rosterTerms = map[uint64]protocol.SignedHeader{}, map[protocol.Hash]rosterTerm{}
	v.configuration.Store(protocol.NewConfiguration(v.network))
	v.setNetwork(network.ForRound(1))
	return v
}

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
	return receipt.Verify(v.GetVerifier())
}

// VerifyHeader checks the signatures of header and logs it.
func (v *View) VerifyHeader(header protocol.SignedHeader) error {
	if err := header.Verify(v.GetVerifier()); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	v.Headers.AddHeader(header)
	v.adoptFinalHeader(header)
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
// A header that fails CheckNotSuperseded proves no amendment, so the document's own then replaces header.
func (v *View) AdoptAmendments(document *wire.Amendments, header *protocol.Header) (round uint64, err error) {
	if err := v.AdoptRosters(document.Rosters); err != nil {
		return 0, err
	}
	isRequired := header != nil
	if document.Header != nil && (header == nil || v.CheckNotSuperseded(*header) != nil) {
		if err := v.VerifyHeader(*document.Header); err != nil {
			return 0, err
		}
		header = &document.Header.Header
	}
	if header == nil {
		return 0, nil
	} else if err := v.CheckNotSuperseded(*header); err != nil && isRequired {
		return 0, err
	}
	// Without the change, the client would take the header to determine the roster of labels that it does not.
	if err := v.CheckNextRoster(*header); err != nil {
		return 0, err
	}
	configuration, err := protocol.VerifyConfiguration(v.network, document.Amendments, *header)
	if err != nil {
		return 0, err
	} else if err := configuration.VerifyApprovals(v.GetVerifier()); err != nil { // A mirror publishes them.
		return 0, err
	}
	v.adoptConfiguration(configuration, *header, document.Keys)
	return header.Round, nil
}

// adoptConfiguration takes what is new in configuration, which the verified header commits to, and in keys.
func (v *View) adoptConfiguration(
	configuration *protocol.Configuration, header protocol.Header, keys []protocol.JointKey,
) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.CheckNotSuperseded(header) != nil {
		return
	}
	current, configuredRound := v.Configuration(), v.configuredRound.Load()
	schedule := current.Keys()
	if v.FindRoster(header.Round).GetFirstLabel() > max(configuredRound, 1) {
		// What an earlier roster has signed cannot outrank this header.
		schedule = slices.DeleteFunc(slices.Clone(schedule), func(epoch protocol.KeyEpoch) bool {
			return epoch != schedule[0] && epoch.FirstLabel >= header.KeyFirstLabel && epoch.ID != header.KeyID
		})
	} else if len(configuration.Amendments(protocol.MaxRound)) <= len(current.Amendments(protocol.MaxRound)) {
		configuration = current
	}
	schedule = schedule.FollowHeader(header)
	v.keepCommitments(schedule, keys)
	v.configuration.Store(configuration.WithKeys(schedule).WithNetwork(v.Network()))
	v.configuredRound.Store(max(configuredRound, header.Round))
}

// IsAfterLastRound allows for the round after the final one, which is published empty so that expiry proofs exist.
func (v *View) IsAfterLastRound(number uint64) bool {
	return number > 0 && v.Configuration().LatestSettings().IsAfterFinalRound(number-1)
}
