package apiclient

import (
	"bytes"
	"encoding/hex"
	"math"
	"strconv"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// This file reads receipts and lookup proofs in exactly the layout that operators write, several times
// faster than package json. Any other text, such as a refusal or a later release's, is left to that package.

// parseCompactJSON reports whether it has stored in document what json.Unmarshal would. Otherwise document is garbage.
func parseCompactJSON(text []byte, document any) bool {
	p := &compactParser{text: text}
	switch document := document.(type) {
	case *protocol.Receipt:
		p.readReceipt(document)
	case *wire.BatchResponse:
		document.Results = readArray(p, `{"results":`, 1, func(result *wire.SubmitResult) {
			result.Receipt = new(protocol.Receipt)
			p.expect(`{"receipt":`).readReceipt(result.Receipt)
			p.expect(`}`)
		})
		p.expect(`}`)
	case *wire.Lookup:
		p.readLookup(document)
	default:
		return false
	}
	p.skip("\n")
	return !p.hasFailed && len(p.text) == 0
}

// compactParser consumes text. Each read method first expects a literal prefix. After a failure, text is empty.
type compactParser struct {
	text      []byte
	hasFailed bool
}

func (p *compactParser) readReceipt(r *protocol.Receipt) {
	r.Version, r.SubmissionID = p.readInt(`{"version":`), p.readID(`,"submission_id":`)
	r.Round, r.Batch.Label = p.readUint(`,"round":`), p.readUint(`,"batch":{"label":`)
	r.Batch.Source = p.readInt(`,"source":`)
	r.Batch.Lane, r.Batch.Sequence = p.readUint(`,"lane":"`), p.readUint(`","sequence":"`)
	p.readHex(`","parent":"`, r.Batch.Parent[:])
	r.Batch.Count = p.readInt(`,"count":`)
	p.readHex(`,"root":"`, r.Batch.Root[:])
	p.readHex(`,"body":"`, r.Batch.Body[:])
	r.Index, r.Path, r.Signatures = p.readInt(`},"index":`), p.readPath(), p.readSignatures()
	p.expect(`}`)
}

func (p *compactParser) readLookup(lookup *wire.Lookup) {
	lookup.SubmissionID, lookup.Status = p.readID(`{"submission_id":`), wire.StatusExpired
	if !p.skip(`,"status":"expired"`) {
		lookup.Status, lookup.Round = wire.StatusPublished, p.readUint(`,"status":"published","round":`)
	}
	lookup.Proof = &protocol.LookupProof{Rounds: readArray(p, `,"proof":{"rounds":`, 1, func(proof *protocol.RoundProof) {
		if p.readHeader(&proof.Header); p.skip(`,"leaves":`) {
			proof.Leaves = readArray(p, "", 1, func(leaf *protocol.InputLeaf) {
				leaf.Index, leaf.SubmissionID, leaf.Path = p.readInt(`{"index":`), p.readID(`,"submission_id":`), p.readPath()
				p.expect(`}`)
			})
		}
		p.expect(`}`)
	})}
	p.expect(`}}`)
}

func (p *compactParser) readHeader(h *protocol.SignedHeader) {
	h.Version = p.readInt(`{"header":{"version":`)
	p.readHex(`,"network_id":"`, h.NetworkID[:])
	h.Round = p.readUint(`,"round":`)
	p.readHex(`,"previous_header_hash":"`, h.Previous[:])
	p.readHex(`,"configuration_hash":"`, h.Configuration[:])
	h.InputCount = p.readInt(`,"input_count":`)
	p.readHex(`,"input_root":"`, h.InputRoot[:])
	p.readHex(`,"output_root":"`, h.OutputRoot[:])
	p.readOptionalHash(`,"key_id":"`, &h.KeyID)
	p.readOptionalUint(`,"key_first_label":`, &h.KeyFirstLabel)
	p.readOptionalHash(`,"next_key_id":"`, &h.NextKeyID)
	p.readOptionalUint(`,"next_key_first_label":`, &h.NextKeyFirstLabel)
	h.IsKeyLost = p.skip(`,"key_lost":true`)
	p.readOptionalHash(`,"roster_id":"`, &h.RosterID)
	p.readOptionalHash(`,"next_roster_id":"`, &h.NextRosterID)
	p.readHex(`,"header_hash":"`, h.HeaderHash[:])
	h.Signatures = p.readSignatures()
	p.expect(`}`)
}

func (p *compactParser) readPath() []protocol.Hash {
	const usualLength = 8
	return readArray(p, `,"path":`, usualLength, func(hash *protocol.Hash) { p.readHex(`"`, hash[:]) })
}

func (p *compactParser) readSignatures() []protocol.Signature {
	const usualCount = 5
	return readArray(p, `,"signatures":`, usualCount, func(signature *protocol.Signature) {
		signature.Operator = p.readInt(`{"operator":`)
		p.readHex(`,"signature":"`, signature.Bytes[:])
		p.expect(`}`)
	})
}

func readArray[T any](p *compactParser, prefix string, capacity int, readItem func(*T)) []T {
	if p.expect(prefix).skip(`null`) {
		return nil
	}
	items := make([]T, 0, capacity)
	for p.expect(`[`); !p.hasFailed && !p.skip(`]`); {
		if len(items) > 0 {
			p.expect(`,`)
		}
		items = append(items, *new(T))
		readItem(&items[len(items)-1])
	}
	return items
}

func (p *compactParser) readID(prefix string) (id protocol.SubmissionID) {
	id.Label = p.expect(prefix).readUint(`"`)
	p.readHex(`-`, id.Hash[:])
	p.require(protocol.IsValidRound(id.Label))
	return id
}

func (p *compactParser) readOptionalHash(prefix string, hash *protocol.Hash) {
	if p.skip(prefix) {
		p.readHex("", hash[:])
	}
}

func (p *compactParser) readOptionalUint(prefix string, value *uint64) {
	if p.skip(prefix) {
		*value = p.readUint("")
	}
}

// readHex fills destination, and consumes the closing quotation mark.
func (p *compactParser) readHex(prefix string, destination []byte) {
	if p.expect(prefix).require(len(p.text) >= 2*len(destination)) {
		_, err := hex.Decode(destination, p.text[:2*len(destination)])
		p.text = p.text[2*len(destination):]
		p.expect(`"`).require(err == nil)
	}
}

func (p *compactParser) readUint(prefix string) uint64 {
	p.expect(prefix)
	length := max(bytes.IndexFunc(p.text, func(r rune) bool { return r < '0' || r > '9' }), 0)
	value, err := strconv.ParseUint(string(p.text[:length]), 10, 64)
	if p.require(err == nil && (length == 1 || p.text[0] != '0')) {
		p.text = p.text[length:]
	}
	return value
}

func (p *compactParser) readInt(prefix string) int {
	value := p.readUint(prefix)
	p.require(value <= math.MaxInt)
	return int(value)
}

// skip consumes literal if it is next.
func (p *compactParser) skip(literal string) (isNext bool) {
	if isNext = len(p.text) >= len(literal) && string(p.text[:len(literal)]) == literal; isNext {
		p.text = p.text[len(literal):]
	}
	return isNext
}

func (p *compactParser) expect(literal string) *compactParser {
	p.require(p.skip(literal))
	return p
}

func (p *compactParser) require(condition bool) bool {
	if !condition {
		p.text, p.hasFailed = nil, true
	}
	return condition
}
