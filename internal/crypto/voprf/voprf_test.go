package voprf

import (
	"compress/gzip"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
)

func decodeHex(text string) []byte { return cryptotest.Must(hex.DecodeString(text)) }

// The module circl contains the vectors of the RFC, so go.sum pins them.
func TestRFC9497Vectors(t *testing.T) {
	directory := cryptotest.Must(exec.Command("go", "list", "-f", "{{.Dir}}", "github.com/cloudflare/circl/oprf").Output())
	file := cryptotest.Must(os.Open(filepath.Join(strings.TrimSpace(string(directory)), "testdata/rfc9497.json.gz")))
	defer file.Close()
	var suites []struct {
		Identifier, SkSm, PkSm string
		Mode                   int
		Vectors                []struct {
			Batch                                                   int
			Blind, BlindedElement, EvaluationElement, Input, Output string
			Proof                                                   struct{ Proof string }
		}
	}
	if err := json.NewDecoder(cryptotest.Must(gzip.NewReader(file))).Decode(&suites); err != nil {
		t.Fatal(err)
	}
	checkedCount := 0
	for _, entry := range suites {
		for _, vector := range entry.Vectors {
			if entry.Identifier != "ristretto255-SHA512" || entry.Mode != 1 || vector.Batch != 1 {
				continue
			}
			checkedCount++
			key, input := cryptotest.Must(ParsePrivateKey([32]byte(decodeHex(entry.SkSm)))), decodeHex(vector.Input)
			request := cryptotest.Must(BlindInput(input, [32]byte(decodeHex(vector.Blind))))
			evaluated, _, _ := key.EvaluateBlinded(request.Blinded)
			output := cryptotest.Must(request.FinalizeOutput(key.PublicKey, evaluated, decodeHex(vector.Proof.Proof)))
			for _, pair := range []struct {
				actual   []byte
				expected string
			}{
				{key.PublicKey[:], entry.PkSm}, {request.Blinded[:], vector.BlindedElement}, {evaluated[:], vector.EvaluationElement},
				{output[:], vector.Output}, {key.ComputeOutputs(&batch.Workspace{}, [][]byte{input})[0][:], vector.Output},
			} {
				if hex.EncodeToString(pair.actual) != pair.expected {
					t.Errorf("input %s: value %x, expected %s", vector.Input, pair.actual, pair.expected)
				}
			}
		}
	}
	if checkedCount != 2 {
		t.Errorf("%d vectors, expected 2", checkedCount)
	}
}

func generateInputs(count int) (inputs [][]byte) {
	for range count {
		inputs = append(inputs, make([]byte, 96))
		rand.Read(inputs[len(inputs)-1])
	}
	return inputs
}

func TestBulkOutputsMatchTheLibrary(t *testing.T) {
	space := &batch.Workspace{}
	for _, count := range []int{1, 7, 8, 33, 250, 2} {
		key, inputs := cryptotest.Must(ParsePrivateKey(GenerateKey())), generateInputs(count)
		for index, output := range key.ComputeOutputs(space, inputs) {
			if !key.server.VerifyFinalize(inputs[index], output[:]) {
				t.Errorf("output %d of %d differs from the library's", index, count)
			}
		}
	}
}

func TestInvalidValuesAreRefused(t *testing.T) {
	key, otherKey := cryptotest.Must(ParsePrivateKey(GenerateKey())), cryptotest.Must(ParsePrivateKey(GenerateKey()))
	request := cryptotest.Must(BlindInput([]byte("input"), DeriveBlind([]byte("secret"), "test")))
	evaluated, proof, _ := otherKey.EvaluateBlinded(request.Blinded)
	for _, proof := range [][]byte{proof, proof[:63], nil} {
		if _, err := request.FinalizeOutput(key.PublicKey, evaluated, proof); err == nil {
			t.Errorf("an evaluation under another key is accepted with a proof of %d bytes", len(proof))
		}
	}
	withTopBit := request.Blinded
	withTopBit[31] |= 0x80
	for _, blinded := range [][32]byte{{}, {1}, withTopBit} {
		if _, _, err := key.EvaluateBlinded(blinded); err == nil {
			t.Errorf("blinded element %x is accepted", blinded)
		}
	}
}

func BenchmarkComputeOutputs(b *testing.B) {
	key, inputs, space := cryptotest.Must(ParsePrivateKey(GenerateKey())), generateInputs(128), &batch.Workspace{}
	for b.Loop() {
		key.ComputeOutputs(space, inputs)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(inputs)), "ns/input")
}
