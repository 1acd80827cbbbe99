// Package keyring holds an operator's encryption keys and its shares of them. It runs the jobs
// of the rotation state machine, and gives the mixer the key of each round.
package keyring

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// ErrNoShare marks a round whose share this operator has lost or erased.
var ErrNoShare = errors.New("this operator has no share of the round's key")

// Config holds the dependencies of a Service.
type Config struct {
	Network *protocol.Network
	Self    int
	// Secret encrypts the share files. It must outlive them.
	Secret []byte
	// Directories each get a copy of every share. A key is approved once the first has synced it.
	// Their parents must exist.
	Directories []string
	// EncodeFirstShare returns a new copy of the share of the network file's key, or nil.
	EncodeFirstShare func() []byte
	// IsRetired says that the operator's roster has ended. The service then erases all shares, and keeps none.
	IsRetired bool
	// Deliver receives each job result, from any goroutine.
	Deliver func(machine.Result)
	Logger  *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	Config
	cipher      fileCipher
	dealer      *Dealer
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	directories []*shareDirectory
	// scannedCount is the number of directories that have been read at least once.
	scannedCount atomic.Int32
	// reportMutex keeps the results SharesHeld in the order of their content.
	reportMutex sync.Mutex

	mutex  sync.Mutex
	keys   rotation.SetKeys
	shares map[protocol.Hash]*shareFile       // By key ID, without the first key.
	cache  map[protocol.Hash]*roundrecord.Key // By key ID.
}

// New returns a service that knows only the first key. Unless IsRetired is set,
// it touches no file before the first rotation.SetKeys.
func New(config Config) (*Service, error) {
	cipher, err := newFileCipher(config.Secret, config.Network.ID)
	if err != nil {
		return nil, err
	}
	s := &Service{
		Config: config, cipher: cipher,
		keys:   rotation.SetKeys{Schedule: protocol.NewKeySchedule(config.Network.ID)},
		shares: map[protocol.Hash]*shareFile{}, cache: map[protocol.Hash]*roundrecord.Key{},
	}
	s.dealer = s.NewDealer(config.Network, config.Self, config.Deliver)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, path := range config.Directories {
		directory := &shareDirectory{path: path, isDirty: make(chan struct{}, 1)}
		s.directories = append(s.directories, directory)
		s.goroutines.Go(func() { s.runMaintenance(directory) })
	}
	if config.IsRetired {
		s.setKeys(s.keys)
	}
	return s, nil
}

// Close waits for the running jobs.
func (s *Service) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// Start begins job without blocking. A SetKeys applies to all later calls of FindKey. Only one goroutine may call it.
func (s *Service) Start(job rotation.Job) {
	if keys, isSetKeys := job.(rotation.SetKeys); isSetKeys {
		s.setKeys(keys)
		return
	}
	s.dealer.Start(job)
}

func (s *Service) setKeys(keys rotation.SetKeys) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys.HasEnded = keys.HasEnded || s.IsRetired
	s.keys = keys
	maps.DeleteFunc(s.shares,
		func(keyID protocol.Hash, file *shareFile) bool { return !keys.NeedsShare(keyID, file.expiryRound) })
	maps.DeleteFunc(s.cache, func(keyID protocol.Hash, _ *roundrecord.Key) bool { return !keys.NeedsShare(keyID, 0) })
	s.requestPass()
}

// FindKey returns the key of round.
func (s *Service) FindKey(round uint64) (_ *roundrecord.Key, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keyID := s.keys.Schedule.Find(round).ID
	key := s.cache[keyID]
	if key == nil {
		if key, err = roundrecord.DeriveKey(s.Network, keyID, s.keys.JointKeys[keyID]); err != nil {
			return nil, fmt.Errorf("round %d: %w", round, err)
		}
		s.cache[keyID] = key
	}
	return key, nil
}

// EncodeShare returns a new copy of this operator's share of the key of round. The caller must wipe it.
func (s *Service) EncodeShare(round uint64) (secrets []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keyID := s.keys.Schedule.Find(round).ID
	if file := s.shares[keyID]; file != nil {
		content, err := s.cipher.open(file.getName(), file.ciphertext)
		return content.Secrets, err
	} else if keyID == s.Network.ID && s.keys.NeedsShare(keyID, 0) {
		secrets = s.EncodeFirstShare()
	}
	if secrets == nil {
		return nil, fmt.Errorf("round %d: %w", round, ErrNoShare)
	}
	return secrets, nil
}

// HasShare reports whether EncodeShare succeeds for round.
func (s *Service) HasShare(round uint64) bool {
	secrets, err := s.EncodeShare(round)
	clear(secrets)
	return err == nil
}

// reportShares delivers a SharesHeld.
func (s *Service) reportShares() {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	held := rotation.SharesHeld{Keys: map[protocol.Hash]protocol.JointKey{}}
	if secrets := s.EncodeFirstShare(); secrets != nil {
		clear(secrets)
		held.Keys[s.Network.ID] = protocol.JointKey{}
	}
	s.mutex.Lock()
	for keyID, file := range s.shares {
		held.Keys[keyID] = file.key
	}
	s.mutex.Unlock()
	s.Deliver(held)
}
