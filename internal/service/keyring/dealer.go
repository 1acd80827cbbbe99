package keyring

import (
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/dkg"
	"petrel.example/petrel/internal/machine/rotation"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// dealer does the arithmetic of one attempt at a time. It is not safe for concurrent use.
type dealer struct {
	network    *protocol.Network
	self       int
	storeShare func(key *roundrecord.Key, expiryRound uint64, secrets []byte) error
	// shareKey decrypts this operator's shares, so it never reaches a disk and serves one StoreShare.
	shareKey *ecdh.PrivateKey
}

// runJob returns nil for a job without a result.
func (d *dealer) runJob(job rotation.Job) rotation.Result {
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
func (d *dealer) verifyDealings(job rotation.StoreShare) *rotation.Dispute {
	for offset, dealing := range job.Dealings {
		if job.Ceremony.VerifyDealing(offset+1, dealing, d.self, d.shareKey) != nil {
			return &rotation.Dispute{Dealer: offset + 1, PrivateKey: [32]byte(d.shareKey.Bytes())}
		}
	}
	return nil
}

// combineDealings stores this operator's share of the key of verified dealings, and returns the key's ID.
func (d *dealer) combineDealings(job rotation.StoreShare) (keyID protocol.Hash, err error) {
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
	return key.ID, d.storeShare(key, job.ExpiryRound, secrets)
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
