package keyring

import (
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Dealer does the arithmetic of one roster's attempts, one at a time.
type Dealer struct {
	service *Service
	network *protocol.Network
	self    int
	deliver func(machine.Result)
	// lastJob is closed once all jobs have ended. Only Start uses it.
	lastJob chan struct{}
	// shareKey decrypts this operator's shares, so it never reaches a disk and serves one StoreShare.
	shareKey *ecdh.PrivateKey
}

// NewDealer returns a dealer for operator self of the roster of network. It keeps its shares in s.
// deliver receives each job result, from any goroutine.
func (s *Service) NewDealer(network *protocol.Network, self int, deliver func(machine.Result)) *Dealer {
	d := &Dealer{service: s, network: network, self: self, deliver: deliver, lastJob: make(chan struct{})}
	close(d.lastJob)
	return d
}

// Start begins the job of an attempt without blocking, after all earlier ones. Only one goroutine may call it.
func (d *Dealer) Start(job rotation.Job) {
	previous, done := d.lastJob, make(chan struct{})
	d.lastJob = done
	d.service.goroutines.Go(func() {
		defer close(done)
		<-previous
		if result := d.runJob(job); result != nil {
			d.deliver(result)
		}
	})
}

// runJob returns nil for a job without a result.
func (d *Dealer) runJob(job rotation.Job) rotation.Result {
	switch job := job.(type) {
	case rotation.CreateShareKey:
		result := rotation.ShareKeyCreated{AttemptResult: rotation.AttemptResult{ExpiryRound: job.ExpiryRound}}
		if d.shareKey, result.Err = ecdh.X25519().GenerateKey(rand.Reader); result.Err == nil {
			result.PublicKey = protocol.Hash(d.shareKey.PublicKey().Bytes())
		}
		return result
	case rotation.CreateDealing:
		result := rotation.DealingCreated{AttemptResult: rotation.AttemptResult{ExpiryRound: job.ExpiryRound}}
		result.Dealing, result.Err = job.Ceremony.CreateDealing(d.self)
		if invalid, isInvalid := errors.AsType[*dkg.InvalidShareKeyError](result.Err); isInvalid {
			result.InvalidRecipient, result.Err = invalid.Operator, nil
		}
		return result
	case rotation.StoreShare:
		result := rotation.ShareStored{AttemptResult: rotation.AttemptResult{ExpiryRound: job.ExpiryRound}}
		if result.Dispute = d.verifyDealings(job); result.Dispute == nil {
			result.KeyID, result.Err = d.combineDealings(job)
		}
		d.shareKey = nil
		return result
	case rotation.CheckDispute:
		return rotation.DisputeChecked{
			AttemptResult: rotation.AttemptResult{ExpiryRound: job.ExpiryRound},
			Culprit:       findCulprit(job),
		}
	case rotation.ForgetShareKey:
		d.shareKey = nil
		return nil
	}
	panic(fmt.Sprintf("keyring: unknown job type %T", job))
}

// verifyDealings disputes the first invalid dealing. The revealed key opens only shares of a key that is never
// approved.
func (d *Dealer) verifyDealings(job rotation.StoreShare) *rotation.Dispute {
	for offset, dealing := range job.Dealings {
		if job.Ceremony.VerifyDealing(offset+1, dealing, d.self, d.shareKey) != nil {
			return &rotation.Dispute{Dealer: offset + 1, PrivateKey: [32]byte(d.shareKey.Bytes())}
		}
	}
	return nil
}

// combineDealings stores this operator's share of the key of verified dealings, and returns the key's ID.
func (d *Dealer) combineDealings(job rotation.StoreShare) (keyID protocol.Hash, err error) {
	joint, err := roundrecord.SumDealings(d.network.Quorum(), job.Dealings)
	if err != nil {
		return keyID, err
	}
	key, err := roundrecord.DeriveKey(d.network, joint.ComputeID(d.network.ID), joint)
	if err != nil {
		return keyID, err
	}
	values, err := job.Ceremony.RecoverShare(job.Dealings, d.self, d.shareKey)
	if err != nil {
		return keyID, err
	}
	share, err := key.Committee.NewKeyShare(d.self, values)
	for _, value := range values {
		value.Zero()
	}
	if err != nil {
		return keyID, err
	}
	defer share.Wipe()
	secrets := share.EncodeSecrets()
	defer clear(secrets)
	return key.ID, d.service.storeShare(key, job.ExpiryRound, secrets)
}

func findCulprit(job rotation.CheckDispute) int {
	shareKey, err := ecdh.X25519().NewPrivateKey(job.Dispute.PrivateKey[:])
	if err != nil || [32]byte(shareKey.PublicKey().Bytes()) != job.Ceremony.ShareKeys[job.Accuser-1] {
		return job.Accuser
	}
	if job.Ceremony.VerifyDealing(job.Dispute.Dealer, job.Dealing, job.Accuser, shareKey) == nil {
		return job.Accuser
	}
	return job.Dispute.Dealer
}
