package roundrecord_test

import (
	"runtime"
	"strings"
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestPaddedRecordsAreRefusedBeforeDecoding(t *testing.T) {
	for name, text := range map[string]string{
		"white space": `{"version":2,"mix":{"proofs":[` + strings.Repeat("null,           ", 100_000) + `null]}}`,
		"string":      `{"version":2,"x":"` + strings.Repeat("x", 2<<20) + `","mix":{"proofs":[` + strings.Repeat("{},", 100_000) + `{}]}}`,
		"members":     `{"version":2,"amendments":[` + strings.Repeat(`{"round":1000},`, 100_000) + `{}]}`,
		"letter case": `{"version":2,"Amendments":[` + strings.Repeat(`{"round":1000},`, 100_000) + `{}]}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := roundrecord.ParseTranscriptRecords([]byte(text))
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; err == nil || size > 4*uint64(len(text)) {
			t.Errorf("%s: error %v after allocating %d bytes for a text of %d", name, err, size, len(text))
		}
	}
}

func TestRecordsWithLongValidArraysParse(t *testing.T) {
	records := roundrecord.TranscriptRecords{Version: protocol.TranscriptVersion, Amendments: make([]protocol.AdoptedAmendment, 20_000)}
	for i := range records.Amendments {
		records.Amendments[i].Amendment = protocol.Amendment{AddIssuers: make([]protocol.PublicKey, 1), Approvals: make([]protocol.Signature, 1)}
	}
	records.Decision.Value.Seals = make([]roundrecord.Seal, protocol.MaxOperatorCount)
	records.Decision.Value.Seals[0].Tips = make([]roundrecord.Tip, roundrecord.MaxSealTips)
	if _, err := roundrecord.ParseTranscriptRecords(records.Encode()); err != nil {
		t.Error(err)
	}
}
