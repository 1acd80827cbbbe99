//go:build linux

package main

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/postgrestest"
	"petrel.example/petrel/internal/testing/sample"
)

func TestReportHasTheDocumentedFields(t *testing.T) {
	sample.SkipUnlessSelected(t)
	postgrestest.Start(t) // It skips the test without PostgreSQL.
	executable := filepath.Join(t.TempDir(), "walletbench")
	if output, err := exec.Command("go", "build", "-o", executable, ".").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	var log strings.Builder
	command := exec.Command(executable, strings.Fields("--rows 200 --database-delay 2ms --operators 3 --worker go,callback --tokens --json")...)
	command.Stderr = &log
	output, err := command.Output()
	var fields map[string]any
	if err != nil || json.Unmarshal(output, &fields) != nil {
		t.Fatalf("output %q and error %v, expected JSON\n%s", output, err, &log)
	}
	for name, minimum := range map[string]float64{
		"charges_per_second": 1, "verify_seconds": 1e-3, "settle_seconds": 1e-3, "database_round_trip_seconds": 2e-3,
	} {
		if value, _ := fields[name].(float64); value < minimum {
			t.Errorf("%s is %v, expected at least %v", name, fields[name], minimum)
		}
	}
	if fields["paid_count"] != 200.0 {
		t.Errorf("paid_count is %v, expected 200", fields["paid_count"])
	}
}
