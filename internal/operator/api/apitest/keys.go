package apitest

import (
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

// getConfiguration returns that of the last published round. It requires c.mutex.
func (c *Cluster) getConfiguration() *protocol.Configuration {
	if len(c.rounds) == 0 {
		return protocol.NewConfiguration(c.Network.Network)
	}
	return c.rounds[len(c.rounds)-1].transcript.Configuration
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
