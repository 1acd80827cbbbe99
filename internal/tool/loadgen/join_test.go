package loadgen

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

func deriveSubmission(index int) SubmissionRecord {
	hash := protocol.Hash(sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index))))
	return SubmissionRecord{protocol.SubmissionID{Label: 1, Hash: hash}, sha256.Sum256(hash[:]), OutcomeReceipt}
}

// generateLines passes a correct history of one round with rowCount single requests to addLine.
func generateLines(rowCount int, addLine func(line)) {
	network, random := getTestNetwork(), rand.New(rand.NewPCG(1, 0))
	addLine(line{Run: &RunRecord{historyVersion, network.ID, 1, 1, ""}})
	for index := range rowCount {
		completedAt := network.GenesisTime.Add(time.Duration(random.Int64N(int64(time.Second))))
		addLine(line{Request: &RequestRecord{1, false, network.GenesisTime, completedAt, []SubmissionRecord{deriveSubmission(index)}}})
	}
	for _, publication := range newScenario().publications[0] {
		publication.Header.InputCount = rowCount
		addLine(line{Publication: &publication})
	}
	for offset := 0; offset < rowCount; offset += rowsPerLine {
		part := ContentsRecord{Round: 1, Offset: offset}
		for index := offset; index < min(offset+rowsPerLine, rowCount); index++ {
			part.InputIDs = append(part.InputIDs, deriveSubmission(index).ID)
			part.OutputHashes = append(part.OutputHashes, deriveSubmission(rowCount-1-index).PayloadHash)
		}
		addLine(line{Contents: &part})
	}
}

func TestSpilledHistoryReportsEveryViolation(t *testing.T) {
	const rowCount = 2 * partitionCount * recordsPerBlock
	const changedLineCount = rowCount / rowsPerLine
	history := mergeFiles(t)
	generateLines(rowCount, func(added line) {
		if part := added.Contents; part != nil {
			part.InputIDs[0].Hash[31]++ // A lost receipt, whose payload then matches no input.
			part.OutputHashes[1][31]++  // An input without its payload.
		}
		history.addLine(added)
	})
	history.AddContents(ContentsRecord{Round: 2})
	found, err := history.computeFindings(t.Context())
	if err != nil || history.sent.size == 0 || found.SubmissionCount != rowCount {
		t.Fatalf("error %v, %d spilled bytes and %d submissions", err, history.sent.size, found.SubmissionCount)
	}
	if found.Violations.Count != 3*changedLineCount || len(found.Violations.Listed) != 2*maxListedViolations {
		t.Errorf("violations %+v, expected %d", found.Violations, 3*changedLineCount)
	}
}

func TestCheckFailsWithoutScratchFiles(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	history := mergeFiles(t)
	for range recordsPerBlock {
		history.AddRequest(RequestRecord{Submissions: []SubmissionRecord{deriveSubmission(0)}})
	}
	if _, err := history.Check(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("error %v, expected one that names TMPDIR", err)
	}
}

func TestMergedHistogramsBoundTheExactPercentiles(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var samples []float64
	var parts [2]histogram
	for index := range 10_000 {
		sample := time.Millisecond + time.Duration(random.ExpFloat64()*float64(time.Second)/float64(1+99*(index%2)))
		samples = append(samples, sample.Seconds())
		parts[index%2].addSample(sample)
	}
	slices.Sort(samples)
	addCounts(&parts[0], parts[1])
	latency := parts[0].summarizeLatency()
	for rank, bound := range map[int]float64{
		5000: latency.P50Seconds, 9000: latency.P90Seconds, 9900: latency.P99Seconds, 10_000: latency.MaxSeconds,
	} {
		if exact := samples[rank-1]; bound < exact || bound > 1.01*exact {
			t.Errorf("sample of rank %d is %v, and the histogram says %v", rank, exact, bound)
		}
	}
}

// BenchmarkCheck times the recording and the check of a round, with or without a history file.
func BenchmarkCheck(b *testing.B) {
	for _, rowCount := range []int{60_000, 6_000_000} {
		for _, hasFile := range []bool{false, true} {
			b.Run(fmt.Sprintf("rows=%d/file=%t", rowCount, hasFile), func(b *testing.B) {
				for b.Loop() {
					history := NewHistory(getTestNetwork())
					if hasFile {
						reader, writer, _ := os.Pipe()
						go writeLines(writer, rowCount)
						history.MergeFile(reader)
						reader.Close()
					} else {
						generateLines(rowCount, func(added line) { history.addLine(added) })
					}
					report, err := history.Check(b.Context(), 0)
					if err != nil || report.ViolationCount > 0 || report.SubmissionCount != rowCount {
						b.Fatalf("report %+v and error %v", report, err)
					}
					history.Close()
				}
			})
		}
	}
}

func writeLines(destination io.WriteCloser, rowCount int) {
	defer destination.Close()
	encoder := json.NewEncoder(destination)
	generateLines(rowCount, func(added line) { encoder.Encode(added) })
}
