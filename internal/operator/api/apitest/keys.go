package apitest

import (
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// AdoptKey publishes a round that adopts a fresh key. It returns the network with that key, and the key's first label.
func (c *Cluster) AdoptKey() (rotated *testnet.Network, firstLabel uint64) {
	c.mutex.Lock()
	round := uint64(len(c.rounds) + 1)
	rotated, amendment := c.findKey(round).RotateKey(round)
	c.rotations = append(c.rotations, rotated)
	c.mutex.Unlock()
	c.PublishRound(amendment)
	return rotated, round + protocol.KeyDelay
}

// LoseKey makes the next round, and the later ones of its key, rounds with key_lost.
func (c *Cluster) LoseKey() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keyLossRound = uint64(len(c.rounds) + 1)
}

// PublishThrough publishes at least one round, and then all up to lastRound.
func (c *Cluster) PublishThrough(lastRound uint64) {
	for round := uint64(0); round < lastRound; {
		round = c.PublishRound().Header.Round
	}
}

// UpgradeAndAdoptKey is AdoptKey in a new network that first adopts protocol.KeyEpochMarker.
func (c *Cluster) UpgradeAndAdoptKey() (rotated *testnet.Network, firstLabel uint64) {
	c.PublishRound(protocol.KeyEpochMarker.Amendment())
	c.PublishThrough(1 + protocol.AmendmentDelay)
	return c.AdoptKey()
}

// isLabelClosed reports whether label gets no more receipts. The last label of a key has only its own round.
func (c *Cluster) isLabelClosed(label uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latestRound := uint64(len(c.rounds))
	return label < latestRound || label == latestRound && c.getConfiguration().Keys().IsLastLabel(label)
}

// describeKey returns nil for a network without key epochs.
func (c *Cluster) describeKey() *wire.KeyStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	configuration := c.getConfiguration()
	if !configuration.LatestSettings().HasKeyEpochs {
		return nil
	}
	epoch := configuration.Keys().Find(uint64(len(c.rounds) + 1))
	return &wire.KeyStatus{ID: epoch.ID, FirstLabel: epoch.FirstLabel}
}

// getConfiguration returns that of the last published round. It requires c.mutex.
func (c *Cluster) getConfiguration() *protocol.Configuration {
	if len(c.rounds) == 0 {
		return protocol.NewConfiguration(c.Network.Network)
	}
	return c.rounds[len(c.rounds)-1].transcript.Configuration
}

// FindKey returns the network with the key and the roster of label.
func (c *Cluster) FindKey(label uint64) *testnet.Network {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findKey(label)
}

// findKey returns the network with the key of label. It requires c.mutex.
func (c *Cluster) findKey(label uint64) *testnet.Network {
	for _, rotated := range c.rotations {
		if rotated.KeyID == c.getConfiguration().Keys().Find(label).ID {
			return rotated
		}
	}
	return c.Network
}

// verifySubmissions checks submissions with the adopted keys, and the issuers of the network file.
func (c *Cluster) verifySubmissions(submissions []*protocol.Submission) []error {
	c.mutex.Lock()
	keys := c.getConfiguration().Keys()
	c.mutex.Unlock()
	return protocol.NewConfiguration(c.Network.Network).WithKeys(keys).VerifySubmissions(submissions)
}

func (b *backend) GetJointKeys() map[protocol.Hash]protocol.JointKey {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	keys := map[protocol.Hash]protocol.JointKey{}
	for _, rotated := range b.rotations {
		keys[rotated.KeyID] = rotated.JointKey
	}
	return keys
}
