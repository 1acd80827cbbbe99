package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

func getTranscriptPath(round int, name string) string {
	return fmt.Sprintf("/v1/rounds/%d/transcript/%s", round, name)
}

// verifyRound runs petrel verify on the transcript of a random operator. It downloads the files itself, so that a
// failure of the verifier is never an unreachable operator or a pruned file.
func (r *recorder) verifyRound(number int) {
	r.verifySlots <- struct{}{}
	defer func() { <-r.verifySlots }()
	directory := filepath.Join(r.temporaryDirectory, strconv.Itoa(number))
	defer os.RemoveAll(directory)
	var err error
	for _, e := range slices.Repeat(r.shuffleEndpoints(number, len(r.rounds)-1), 3) {
		var files transcriptFiles
		if files, err = r.downloadTranscript(e, number, directory); err != nil {
			time.Sleep(pollInterval)
			continue
		}
		if output, err := r.newCommand("verify", "--transcript", directory).CombinedOutput(); err != nil {
			r.reportViolation("P2", "petrel verify on round %d of operator %d: %v: %s", number, e.operator, err, output)
			return
		}
		r.checkTranscript(e.operator, number, files)
		r.runLocked(func() { r.rounds[number].isVerified = true })
		return
	}
	fmt.Fprintf(r.output, "NOTE round %d is not verified, because no operator served a whole transcript: %v\n", number, err)
}

// downloadTranscript writes the transcript to directory, and returns its files.
func (r *recorder) downloadTranscript(e *endpoint, number int, directory string) (transcriptFiles, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	downloadFile := func(name string) ([]byte, error) {
		data, err := r.getBytes(e, getTranscriptPath(number, name))
		if err != nil {
			return nil, err
		}
		return data, os.WriteFile(filepath.Join(directory, filepath.Base(name)), data, 0o600)
	}
	data, err := downloadFile("manifest.json")
	if err != nil {
		return nil, err
	}
	var manifest struct {
		Version, Round int
		Files          []struct{ Name string }
	}
	if json.Unmarshal(data, &manifest) != nil || manifest.Round != number || manifest.Version != transcriptVersion {
		r.reportViolation("P2", "operator %d served a manifest that is not for round %d in format %d", e.operator, number, transcriptVersion)
	}
	files := transcriptFiles{}
	for _, file := range manifest.Files {
		if files[file.Name], err = downloadFile(file.Name); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// checkTranscript recomputes the input set and the outputs of a round from the files that operator served.
func (r *recorder) checkTranscript(operator, number int, files transcriptFiles) {
	var round, previous roundRecord
	r.runLocked(func() {
		round, previous = r.rounds[number], r.rounds[number-1]
	})
	var records transcriptRecords
	if err := json.Unmarshal(files["records.json"], &records); err != nil {
		r.reportViolation("api", "records.json of round %d at operator %d: %v", number, operator, err)
		return
	}
	if err := files.verifyMixFiles(records, *round.header); err != nil {
		r.reportViolation("P2", "round %d at operator %d: %v", number, operator, err)
	}
	if count := files.countRepeatedPoints(); count > 0 {
		r.reportViolation("P6", "%d points repeat in the ciphertexts and projections of round %d at operator %d", count, number, operator)
	}
	if previous.content == nil { // The round before the first label is not recorded.
		return
	}
	decided, err := listDecidedIDs(records, number, files["batches.bin"])
	decided = slices.DeleteFunc(decided, func(id submissionID) bool { return id.getLabel() < round.header.KeyFirstLabel })
	if expected := r.network.computeInputSet(decided, previous.content.inputs); err != nil || !slices.Equal(round.content.inputs, expected) {
		r.reportViolation("input-set", "the %d inputs of round %d are not the %d that its decisions give: %v", len(round.content.inputs), number, len(expected), err)
	}
}
