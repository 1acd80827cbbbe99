package main

// This file implements the formats of docs/spec.md, from that page alone.

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	payloadSize      = 256
	submissionSize   = 529
	ciphertextOffset = 9
	ciphertextSize   = 320
	pointSize        = 32
	idSize           = 40

	ackStatement    = 2
	headerStatement = 12
	stageStatement  = 18
	proofStatement  = 19
	checkStatement  = 21
)

type hash [32]byte

func (h *hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

type signatureBytes [64]byte

func (s *signatureBytes) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

func decodeHex(destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%d hexadecimal digits, expected %d", len(text), 2*len(destination))
	}
	_, err := hex.Decode(destination, text)
	return err
}

type submissionID [idSize]byte

func (id submissionID) getLabel() int  { return int(binary.BigEndian.Uint64(id[:])) }
func (id submissionID) String() string { return fmt.Sprintf("%d-%x", id.getLabel(), id[8:]) }

func (id *submissionID) UnmarshalText(text []byte) error {
	labelText, hashText, _ := bytes.Cut(text, []byte("-"))
	label, err := strconv.ParseUint(string(labelText), 10, 53)
	binary.BigEndian.PutUint64(id[:], label)
	return errors.Join(err, decodeHex(id[8:], hashText))
}

type network struct {
	ID              hash      `json:"network_id"`
	CeremonyID      hash      `json:"ceremony_id"`
	GenesisTime     time.Time `json:"genesis_time"`
	RoundSeconds    float64   `json:"round_duration_seconds"`
	KeyEpochSeconds float64   `json:"key_epoch_duration_seconds"`
	MinRoundSize    int       `json:"min_round_size"`
	Threshold       int
	Operators       []rosterEntry

	chain           atomic.Pointer[[]roster] // Nil before the first roster change.
	validSignatures sync.Map                 // The receipts of one batch repeat its signatures.
}

type signature struct {
	Operator  int
	Signature signatureBytes
}

type receipt struct {
	ID           submissionID `json:"submission_id"`
	Round, Index int
	Path         []hash
	Signatures   []signature
	Batch        struct {
		Label, Source, Count int
		Lane, Sequence       uint64 `json:",string"`
		Parent, Root, Body   hash
	}
}

type header struct {
	Round         int
	Previous      hash `json:"previous_header_hash"`
	Configuration hash `json:"configuration_hash"`
	InputCount    int  `json:"input_count"`
	InputRoot     hash `json:"input_root"`
	OutputRoot    hash `json:"output_root"`
	keyMembers
	Hash       hash `json:"header_hash"`
	Signatures []signature
}

type lookupResponse struct {
	Status string
	Round  int
	Proof  struct{ Rounds []roundProof }
}

type roundProof struct {
	Header header
	Leaves []inputLeaf
}

type inputLeaf struct {
	Index int
	ID    submissionID `json:"submission_id"`
	Path  []hash
}

// transcriptRecords is the part of records.json that the checks read.
type transcriptRecords struct {
	Decision         decision
	PreviousDecision decision `json:"previous_decision"`
	Mix              struct {
		Stages []stageRecord
		Proofs []proofRecord
		Slices []sliceRecord
	}
}

type stageRecord struct {
	Stage struct {
		Epoch      int
		InputList  hash `json:"input_list"`
		OutputList hash `json:"output_list"`
	}
	Signature signature
}

type projection struct{ A, B hash }

type proofRecord struct {
	Output    projection
	Proof     hash
	Signature signature
}

type sliceRecord struct {
	Slice      struct{ Start, End int }
	Plaintexts hash
	Shares     []checkShare
}

type checkShare struct {
	Data      shareData
	Signature signature
}

type shareData [384]byte

func (d *shareData) UnmarshalText(text []byte) error { return decodeHex(d[:], text) }

// encodeMessage is the specification's Message(name, fields...).
func encodeMessage(name string, fields ...any) []byte {
	return encodeFields("petrel/v1/"+name, fields...)
}

// hashMessage2 is the specification's Hash2(name, fields...).
func hashMessage2(name string, fields ...any) hash {
	return sha256.Sum256(encodeFields("petrel/v2/"+name, fields...))
}

func encodeFields(domain string, fields ...any) []byte {
	message := append(binary.BigEndian.AppendUint64(nil, uint64(len(domain))), domain...)
	for _, field := range fields {
		switch value := field.(type) {
		case int:
			field = uint64(value)
		case string:
			message, field = binary.BigEndian.AppendUint64(message, uint64(len(value))), []byte(value)
		}
		var err error
		if message, err = binary.Append(message, binary.BigEndian, field); err != nil {
			panic(err)
		}
	}
	return message
}

func hashMessage(name string, fields ...any) hash {
	return sha256.Sum256(encodeMessage(name, fields...))
}

func hashLeaf(leaf []byte) hash { return sha256.Sum256(append([]byte{0}, leaf...)) }

func hashNode(left, right hash) hash {
	return sha256.Sum256(append(append([]byte{1}, left[:]...), right[:]...))
}

func computeRoot(leafHashes []hash) hash {
	switch len(leafHashes) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return leafHashes[0]
	}
	split := 1 << (bits.Len(uint(len(leafHashes)-1)) - 1)
	return hashNode(computeRoot(leafHashes[:split]), computeRoot(leafHashes[split:]))
}

func isValidPath(id submissionID, index, count int, path []hash, root hash) bool {
	if index < 0 || index >= count {
		return false
	}
	node := hashLeaf(id[:])
	for last := count - 1; last > 0; index, last = index/2, last/2 {
		switch {
		case index%2 == 0 && index == last: // The node has no sibling at this level.
		case len(path) == 0:
			return false
		case index%2 == 1:
			node, path = hashNode(path[0], node), path[1:]
		default:
			node, path = hashNode(node, path[0]), path[1:]
		}
	}
	return len(path) == 0 && node == root
}

func (n *network) getQuorum(round int) int { return n.getRoster(round).Threshold }

func (n *network) getRoundDuration() time.Duration {
	return time.Duration(n.RoundSeconds * float64(time.Second)).Round(time.Millisecond)
}

func (n *network) getCutoff(round int) time.Time {
	return n.GenesisTime.Add(time.Duration(round) * n.getRoundDuration())
}

func (n *network) getOpenRound() int { return int(time.Since(n.GenesisTime)/n.getRoundDuration()) + 1 }

func (n *network) computeID(label int, submission []byte) submissionID {
	digest := hashMessage("submission-id", n.ID, label, submission[ciphertextOffset:][:ciphertextSize])
	return submissionID(append(binary.BigEndian.AppendUint64(nil, uint64(label)), digest[:]...))
}

// verifySignatures requires at least minCount signatures, all valid and by distinct operators of the roster of round.
func (n *network) verifySignatures(signatures []signature, minCount, statementType, round, slot int, digest hash) error {
	return n.verifyRosterSignatures(n.getRoster(round), signatures, minCount, statementType, round, slot, digest)
}

func (n *network) verifyRosterSignatures(signers roster, signatures []signature, minCount, statementType, round, slot int, digest hash) error {
	if len(signatures) < minCount {
		return fmt.Errorf("%d signatures, expected at least %d", len(signatures), minCount)
	}
	hasSigned := map[int]bool{}
	for _, s := range signatures {
		if s.Operator < 1 || s.Operator > len(signers.Operators) || hasSigned[s.Operator] {
			return fmt.Errorf("signer %d is unknown or repeated", s.Operator)
		}
		hasSigned[s.Operator] = true
		message := encodeMessage("statement", signers.id, s.Operator, statementType, round, slot, digest)
		cacheKey := sha256.Sum256(append(s.Signature[:], message...))
		if _, isCached := n.validSignatures.Load(cacheKey); isCached {
			continue
		}
		if !ed25519.Verify(signers.Operators[s.Operator-1].Key[:], message, s.Signature[:]) {
			return fmt.Errorf("invalid signature by operator %d", s.Operator)
		}
		n.validSignatures.Store(cacheKey, nil)
	}
	return nil
}

func (n *network) verifyReceipt(r receipt, id submissionID) error {
	b := r.Batch
	if r.ID != id || r.Round != id.getLabel() || b.Label != r.Round {
		return fmt.Errorf("receipt names ID %v, round %d and batch label %d", r.ID, r.Round, b.Label)
	}
	if !isValidPath(id, r.Index, b.Count, r.Path, b.Root) {
		return errors.New("invalid Merkle path")
	}
	batchHash := hashMessage("batch", b.Label, b.Source, b.Lane, b.Sequence, b.Parent, b.Count, b.Root, b.Body)
	signers := n.getRoster(b.Label)
	err := n.verifySignatures(r.Signatures, signers.Threshold, ackStatement, b.Label, 0, batchHash)
	if isSupermajority := signers.Threshold > len(signers.Operators)/2+1; err != nil && isSupermajority {
		return n.verifySignatures(r.Signatures, signers.Threshold, ackStatement, b.Label, 1, batchHash)
	}
	return err
}

func (n *network) hashHeader(h header) hash {
	fields := []any{1, n.ID, h.Round, h.Previous, h.Configuration, h.InputCount, h.InputRoot, h.OutputRoot}
	if h.KeyFirstLabel != 0 { // The last field is key_lost, which no promise allows.
		fields = append(fields, h.KeyID, h.KeyFirstLabel, h.NextKeyID, h.NextKeyFirstLabel, 0)
	}
	if h.RosterID != (hash{}) || h.NextRosterID != (hash{}) {
		fields = append(fields, h.RosterID, h.NextRosterID)
	}
	return hashMessage("header", fields...)
}

func (n *network) verifyHeader(h header) error {
	if expected := n.hashHeader(h); h.Hash != expected {
		return fmt.Errorf("header_hash is %x, expected %x", h.Hash, expected)
	}
	if expected := n.getRoster(h.Round).id; cmp.Or(h.RosterID, n.ID) != expected {
		return fmt.Errorf("roster_id is %x, expected %x", h.RosterID, expected)
	}
	return n.verifySignatures(h.Signatures, n.getQuorum(h.Round), headerStatement, h.Round, 0, h.Hash)
}

// verifyRoundProof reports whether proof shows the inclusion or the absence of id.
func (n *network) verifyRoundProof(proof roundProof, id submissionID) (isIncluded bool, err error) {
	below, above := -1, proof.Header.InputCount
	for _, leaf := range proof.Leaves {
		if !isValidPath(leaf.ID, leaf.Index, proof.Header.InputCount, leaf.Path, proof.Header.InputRoot) {
			return false, fmt.Errorf("invalid Merkle path for leaf %d", leaf.Index)
		}
		switch bytes.Compare(leaf.ID[:], id[:]) {
		case 0:
			isIncluded = true
		case -1:
			below = max(below, leaf.Index)
		case 1:
			above = min(above, leaf.Index)
		}
	}
	if !isIncluded && above != below+1 {
		return false, fmt.Errorf("leaves %d and %d are not adjacent", below, above)
	}
	return isIncluded, n.verifyHeader(proof.Header)
}

func (n *network) verifyLookup(response lookupResponse, id submissionID) error {
	var expectedRounds []int
	switch response.Status {
	case "published":
		expectedRounds = []int{response.Round}
	case "expired":
		expectedRounds = []int{id.getLabel(), id.getLabel() + 1}
	}
	if len(response.Proof.Rounds) != len(expectedRounds) {
		return fmt.Errorf("%d round proofs, expected %d", len(response.Proof.Rounds), len(expectedRounds))
	}
	for index, proof := range response.Proof.Rounds {
		isIncluded, err := n.verifyRoundProof(proof, id)
		if err != nil {
			return err
		}
		if proof.Header.Round != expectedRounds[index] || isIncluded != (response.Status == "published") {
			return fmt.Errorf("the proof for round %d does not show the status %s", proof.Header.Round, response.Status)
		}
	}
	return nil
}

// verifyCascade requires a signed chain of shuffles of the header's inputs by a quorum of distinct operators, and
// slices that tile its last list, each with a quorum's check shares. Each digest is computed from the expected links,
// so a signature also checks those.
func (n *network) verifyCascade(records transcriptRecords, h header) error {
	stages, proofs := records.Mix.Stages, records.Mix.Proofs
	if len(stages) < n.getQuorum(h.Round) || len(proofs) != len(stages) {
		return fmt.Errorf("%d shuffles with %d proofs, expected at least %d", len(stages), len(proofs), n.getQuorum(h.Round))
	}
	stageID, list, hasShuffled := hash{}, stages[0].Stage.InputList, map[int]bool{}
	for index, record := range stages {
		position, operator := index+1, record.Signature.Operator
		if hasShuffled[operator] {
			return fmt.Errorf("operator %d shuffled twice", operator)
		}
		stageID = hashMessage2("stage", h.Round, h.InputRoot, h.InputCount, stages[0].Stage.Epoch, position, operator, stageID, list, record.Stage.OutputList)
		list, hasShuffled[operator] = record.Stage.OutputList, true
		if err := n.verifySignatures([]signature{record.Signature}, 1, stageStatement, h.Round, position, stageID); err != nil {
			return fmt.Errorf("shuffle %d: %w", position, err)
		}
	}
	var input projection
	for index, record := range proofs {
		position, operator := index+1, stages[index].Signature.Operator
		digest := hashMessage2("shuffle-record", h.Round, stageID, position, operator, input, record.Output, record.Proof)
		input, record.Signature.Operator = record.Output, operator
		if err := n.verifySignatures([]signature{record.Signature}, 1, proofStatement, h.Round, position, digest); err != nil {
			return fmt.Errorf("proof %d: %w", position, err)
		}
	}
	start := 0
	for _, record := range records.Mix.Slices {
		hasShared := map[int]bool{}
		for _, share := range record.Shares {
			operator := share.Signature.Operator
			digest := hashMessage2("check-share-record", h.Round, stageID, start, record.Slice.End, record.Plaintexts, operator, len(share.Data), share.Data)
			if err := n.verifySignatures([]signature{share.Signature}, 1, checkStatement, h.Round, 0, digest); err != nil {
				return fmt.Errorf("check share of the last stage from row %d: %w", start, err)
			}
			hasShared[operator] = true
		}
		if len(hasShared) < n.getQuorum(h.Round) {
			return fmt.Errorf("%d check shares from row %d, expected %d", len(hasShared), start, n.getQuorum(h.Round))
		}
		start = record.Slice.End
	}
	if start != h.InputCount {
		return fmt.Errorf("the slices end at row %d, expected %d", start, h.InputCount)
	}
	return nil
}
