// Package submitstate holds the files of [petrel.example/petrel/client.Client.SubmitOnce], which programs
// call instead: the state file of each job, and the index that finds the payloads of earlier jobs.
package submitstate

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"path/filepath"

	"petrel.example/petrel/protocol"
)

// Job holds the fields of client.Job that decide which files a job has and what it may repeat.
type Job struct {
	Payloads                  []protocol.Payload
	Submissions               []*protocol.Submission
	StatePath, StateDirectory string
	EncryptAgain              bool
}

// FormatStatePath returns the path of the state file of the job with inputDigest.
func (j Job) FormatStatePath(inputDigest protocol.Hash) string {
	return cmp.Or(j.StatePath, filepath.Join(j.StateDirectory, inputDigest.String()+".state"))
}

// ComputeDigest identifies the input of the job in one network.
func (j Job) ComputeDigest(networkID protocol.Hash) protocol.Hash {
	digest := sha256.New()
	fmt.Fprintf(digest, "petrel/v1/submit-state %s %d %d\n", networkID, len(j.Payloads), len(j.Submissions))
	for i := range j.Payloads {
		digest.Write(j.Payloads[i][:])
	}
	for _, submission := range j.Submissions {
		digest.Write(submission[:])
	}
	return protocol.Hash(digest.Sum(nil))
}

// usesPayloadIndex is false for a job that its caller identifies by StatePath, and for one that encrypts nothing.
func (j Job) usesPayloadIndex() bool { return j.StatePath == "" && len(j.Payloads) > 0 }
