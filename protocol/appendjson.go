package protocol

import (
	"encoding/hex"
	"strconv"
)

// AppendJSON appends the same text that json.Marshal returns for r, in a tenth of the time.
// An operator encodes a receipt for every submission, so this is on its critical path.
func (r *Receipt) AppendJSON(destination []byte) []byte {
	text := jsonText(destination).appendInt(`{"version":`, r.Version).
		appendUint(`,"submission_id":"`, r.SubmissionID.Label).appendHex(`-`, r.SubmissionID.Hash[:]).
		appendUint(`","round":`, r.Round).
		appendUint(`,"batch":{"label":`, r.Batch.Label).
		appendInt(`,"source":`, r.Batch.Source).
		appendUint(`,"lane":"`, r.Batch.Lane).
		appendUint(`","sequence":"`, r.Batch.Sequence).
		appendHex(`","parent":"`, r.Batch.Parent[:]).
		appendInt(`","count":`, r.Batch.Count).
		appendHex(`,"root":"`, r.Batch.Root[:]).
		appendHex(`","body":"`, r.Batch.Body[:]).
		appendInt(`"},"index":`, r.Index)
	text = appendArray(text, `,"path":`, r.Path, appendHash)
	return append(appendArray(text, `,"signatures":`, r.Signatures, appendSignature), '}')
}

// AppendJSON appends the same text that json.Marshal returns for p. An operator encodes one or two for every lookup.
func (p *RoundProof) AppendJSON(destination []byte) []byte {
	header := &p.Header
	text := jsonText(destination).appendInt(`{"header":{"version":`, header.Version).
		appendHex(`,"network_id":"`, header.NetworkID[:]).
		appendUint(`","round":`, header.Round).
		appendHex(`,"previous_header_hash":"`, header.Previous[:]).
		appendHex(`","configuration_hash":"`, header.Configuration[:]).
		appendInt(`","input_count":`, header.InputCount).
		appendHex(`,"input_root":"`, header.InputRoot[:]).
		appendHex(`","output_root":"`, header.OutputRoot[:])
	text = appendHeaderKeys(append(text, '"'), &header.HeaderKeys).appendHex(`,"header_hash":"`, header.HeaderHash[:])
	if text = append(text, '"'); len(header.Signatures) > 0 {
		text = appendArray(text, `,"signatures":`, header.Signatures, appendSignature)
	}
	if text = append(text, '}'); len(p.Leaves) > 0 {
		text = appendArray(text, `,"leaves":`, p.Leaves, appendLeaf)
	}
	return append(text, '}')
}

func appendHeaderKeys(text jsonText, keys *HeaderKeys) jsonText {
	if !keys.KeyID.IsZero() {
		text = append(text.appendHex(`,"key_id":"`, keys.KeyID[:]), '"')
	}
	if keys.KeyFirstLabel != 0 {
		text = text.appendUint(`,"key_first_label":`, keys.KeyFirstLabel)
	}
	if !keys.NextKeyID.IsZero() {
		text = append(text.appendHex(`,"next_key_id":"`, keys.NextKeyID[:]), '"')
	}
	if keys.NextKeyFirstLabel != 0 {
		text = text.appendUint(`,"next_key_first_label":`, keys.NextKeyFirstLabel)
	}
	if keys.IsKeyLost {
		text = append(text, `,"key_lost":true`...)
	}
	if !keys.RosterID.IsZero() {
		text = append(text.appendHex(`,"roster_id":"`, keys.RosterID[:]), '"')
	}
	if !keys.NextRosterID.IsZero() {
		text = append(text.appendHex(`,"next_roster_id":"`, keys.NextRosterID[:]), '"')
	}
	return text
}

func appendLeaf(text jsonText, leaf *InputLeaf) jsonText {
	text = text.appendInt(`{"index":`, leaf.Index).
		appendUint(`,"submission_id":"`, leaf.SubmissionID.Label).appendHex(`-`, leaf.SubmissionID.Hash[:])
	return append(appendArray(text, `","path":`, leaf.Path, appendHash), '}')
}

func appendHash(text jsonText, hash *Hash) jsonText { return append(text.appendHex(`"`, hash[:]), '"') }

func appendSignature(text jsonText, signature *Signature) jsonText {
	text = text.appendInt(`{"operator":`, signature.Operator).appendHex(`,"signature":"`, signature.Bytes[:])
	return append(text, `"}`...)
}

// jsonText is JSON under construction. Each method appends a literal prefix and then a value.
type jsonText []byte

func (t jsonText) appendInt(prefix string, value int) jsonText {
	return strconv.AppendInt(append(t, prefix...), int64(value), 10)
}

func (t jsonText) appendUint(prefix string, value uint64) jsonText {
	return strconv.AppendUint(append(t, prefix...), value, 10)
}

func (t jsonText) appendHex(prefix string, value []byte) jsonText {
	return hex.AppendEncode(append(t, prefix...), value)
}

func appendArray[T any](text jsonText, prefix string, items []T, appendItem func(jsonText, *T) jsonText) jsonText {
	if text = append(text, prefix...); items == nil {
		return append(text, "null"...)
	}
	text = append(text, '[')
	for i := range items {
		if i > 0 {
			text = append(text, ',')
		}
		text = appendItem(text, &items[i])
	}
	return append(text, ']')
}
