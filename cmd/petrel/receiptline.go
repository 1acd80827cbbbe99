package main

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"

	"petrel.example/petrel/protocol"
)

// receiptLine is a receipt as submit prints it.
type receiptLine struct {
	*protocol.Receipt
	PublishedRound uint64 `json:"published_round,omitempty"`
}

func appendReceiptLine(text []byte, line receiptLine) ([]byte, error) {
	if text = line.AppendJSON(text); line.PublishedRound != 0 {
		text = fmt.Appendf(bytes.TrimSuffix(text, []byte("}")), `,"published_round":%d}`, line.PublishedRound)
	}
	return text, nil
}

// parseReceiptLine returns nil unless text is exactly a result of appendReceiptLine. It is several times
// faster than package json, and checks no syntax: any error makes the encoding of its result differ from text.
func parseReceiptLine(text []byte) *protocol.Receipt {
	r, s := new(protocol.Receipt), valueScanner(text)
	r.Version, r.SubmissionID.Label = int(s.readNumber(`"version":`)), s.readNumber(`"submission_id":"`)
	s.readHex(`-`, r.SubmissionID.Hash[:])
	r.Round, r.Batch.Label, r.Batch.Source = s.readNumber(`"round":`), s.readNumber(`"label":`), int(s.readNumber(`"source":`))
	r.Batch.Lane, r.Batch.Sequence = s.readNumber(`"lane":"`), s.readNumber(`"sequence":"`)
	s.readHex(`"parent":"`, r.Batch.Parent[:])
	r.Batch.Count = int(s.readNumber(`"count":`))
	s.readHex(`"root":"`, r.Batch.Root[:])
	s.readHex(`"body":"`, r.Batch.Body[:])
	r.Index, r.Path = int(s.readNumber(`"index":`)), []protocol.Hash{}
	for prefix := `"path":["`; bytes.HasPrefix(s[min(1, len(s)):], []byte(prefix)); prefix = `,"` {
		var hash protocol.Hash
		s.readHex(prefix, hash[:])
		r.Path = append(r.Path, hash)
	}
	for bytes.Contains(s, []byte(`{"operator":`)) {
		signature := protocol.Signature{Operator: int(s.readNumber(`{"operator":`))}
		s.readHex(`"signature":"`, signature.Bytes[:])
		r.Signatures = append(r.Signatures, signature)
	}
	encoded, _ := appendReceiptLine(make([]byte, 0, len(text)), receiptLine{r, s.readNumber(`"published_round":`)})
	if !bytes.Equal(encoded, text) {
		return nil
	}
	return r
}

// valueScanner is the unread text. Each method reads the value after the next occurrence of prefix, or else empties it.
type valueScanner []byte

func (s *valueScanner) readNumber(prefix string) uint64 {
	_, rest, _ := bytes.Cut(*s, []byte(prefix))
	*s = bytes.TrimLeft(rest, "0123456789")
	value, _ := strconv.ParseUint(string(rest[:len(rest)-len(*s)]), 10, 64)
	return value
}

func (s *valueScanner) readHex(prefix string, value []byte) {
	_, rest, _ := bytes.Cut(*s, []byte(prefix))
	length := min(len(rest), hex.EncodedLen(len(value)))
	_, _ = hex.Decode(value, rest[:length])
	*s = rest[length:]
}
