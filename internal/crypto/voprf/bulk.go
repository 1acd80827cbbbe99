package voprf

import (
	"crypto"
	"crypto/sha512"
	"encoding/binary"

	"github.com/cloudflare/circl/expander"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

// hashToGroupDomain is the tag of RFC 9497, section 4.1, for the verifiable mode.
const hashToGroupDomain = "HashToGroup-OPRFV1-\x01-ristretto255-SHA512"

// ComputeOutputs is the verifier's step, for inputs of at most 65,535 bytes. It runs in constant time, on one
// goroutine. The outputs hide k·H(x) behind a hash, so no equation checks many of them at once.
func (k *PrivateKey) ComputeOutputs(space *batch.Workspace, inputs [][]byte) []Output {
	hasher := expander.NewExpanderMD(crypto.SHA512, []byte(hashToGroupDomain))
	buffer := space.Buffer.Resize(len(inputs) * group.UniformSize)
	for index, input := range inputs {
		copy(buffer[index*group.UniformSize:], hasher.Expand(input, group.UniformSize))
	}
	halfKey := space.Scalars[:1]
	halfKey[0].SetCanonicalBytes(k.Encoded[:]) // ParsePrivateKey has checked it.
	group.HalveScalar(&halfKey[0], &halfKey[0])
	space.Operand.SetUniformBytes(buffer, 1)
	space.Points.MultiplyByKeys(&space.Operand, halfKey)
	space.Points.EncodeDoubled(buffer[:len(inputs)*group.PointSize])

	outputs, message := make([]Output, len(inputs)), []byte(nil)
	for index, input := range inputs {
		message = append(binary.BigEndian.AppendUint16(message[:0], uint16(len(input))), input...)
		message = binary.BigEndian.AppendUint16(message, group.PointSize)
		message = append(append(message, buffer[index*group.PointSize:][:group.PointSize]...), "Finalize"...)
		outputs[index] = sha512.Sum512(message)
	}
	return outputs
}
