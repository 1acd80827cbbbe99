package main

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

func listCommands(parent *cobra.Command) []*cobra.Command {
	commands := []*cobra.Command{parent}
	for _, command := range parent.Commands() {
		commands = append(commands, listCommands(command)...)
	}
	return commands
}

func TestNoMessageEchoesKeyMaterial(t *testing.T) {
	_, s := startMockNetwork(t)
	t.Chdir(t.TempDir())
	seed := []byte("a fixed seed of thirty-two bytes") // Its encodings are relative paths.
	hexSeed, base64Seed := hex.EncodeToString(seed), base64.StdEncoding.EncodeToString(seed)
	keyText := "petrel-issuer-key-v1:" + hexSeed
	expectNoKey := func(output string, arguments any) {
		t.Helper()
		if strings.Contains(strings.ToLower(output), hexSeed[:16]) || strings.Contains(output, base64Seed[:16]) {
			t.Errorf("%q printed the key:\n%s", arguments, output)
		}
	}
	// A command that accepts the value ends at once, because its context is cancelled.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	runArguments := func(arguments ...string) {
		t.Helper()
		var output strings.Builder
		root := newRootCommand()
		root.SetIn(strings.NewReader(""))
		root.SetOut(&output)
		root.SetErr(&output)
		// A bare key is also a valid name for a new file, which a successful command may print.
		if code := executeCommand(ctx, root, arguments); code != 0 || strings.Contains(strings.Join(arguments, ""), keyText) {
			expectNoKey(output.String(), arguments)
		}
	}
	variables := map[string]string{"PETREL_NETWORK": s.networkPath, "PETREL_ISSUER_KEY": s.issuerKeyPath,
		"PETREL_KERNEL": os.Getenv("PETREL_KERNEL"), "XDG_STATE_HOME": t.TempDir(), "TMPDIR": t.TempDir()}
	for name, value := range variables {
		t.Setenv(name, value)
	}
	smallValuesByFlag := map[string]string{"base-port": "0", "operators": "3", "rows": "1", "submissions": "1"}
	for _, value := range []string{keyText, strings.ToUpper(hexSeed), base64Seed} {
		for _, command := range listCommands(newRootCommand()) {
			arguments := strings.Fields(command.CommandPath())[1:]
			command.Flags().VisitAll(func(flag *pflag.Flag) {
				if flag.Annotations[cobra.BashCompOneRequiredFlag] != nil {
					arguments = append(arguments, "--"+flag.Name+"="+s.networkPath) // A file where no directory can be made.
				} else if value := smallValuesByFlag[flag.Name]; value != "" {
					arguments = append(arguments, "--"+flag.Name+"="+value)
				}
			})
			arguments = slices.Clip(arguments)
			runArguments(append(arguments, value)...)
			command.Flags().VisitAll(func(flag *pflag.Flag) {
				runArguments(append(arguments, "--"+flag.Name+"="+value)...)
				runArguments(append(arguments, "--"+flag.Name, "1="+value, s.networkPath)...)
			})
			for name, original := range variables {
				os.Setenv(name, value)
				runArguments(arguments...)
				os.Setenv(name, original)
			}
		}
		_, keyErr := client.LoadIssuerKey(value + "\n")
		_, networkErr := protocol.LoadNetwork(value + "\n")
		expectNoKey(keyErr.Error()+networkErr.Error(), "the Go packages")
	}
	runArguments("help", keyText)
	for _, commandLine := range []string{"encrypt", "issuer authorize", "submit", "submit --encrypted", "receipt verify", "lookup", "verify --round 1 --receipts -"} {
		for _, input := range []string{keyText, hexSeed, base64Seed, "1-" + hexSeed + hexSeed} {
			result := s.runCommand(input, commandLine)
			expectNoKey(result.expectExit(exitUsage)+result.stderr, commandLine)
		}
	}
	t.Setenv("PETREL_ISSUER_KEY", keyText)
	s.runCommand("", "encrypt").expectExit(exitUsage, "looks like a private key, expected the path of a file")
}

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestCommandsNoticeAFailedWrite(t *testing.T) {
	cluster, s := startMockNetwork(t)
	t.Setenv("PETREL_NETWORK", s.networkPath)
	t.Setenv("PETREL_ISSUER_KEY", s.issuerKeyPath)
	t.Chdir(t.TempDir())
	receipt := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0]
	cluster.PublishRound()
	payloads := s.writeFile(generatePayloadLines(1))
	for _, commandLine := range []string{
		"--help", "help submit", "operator", "--version", "version", "completion bash", "bench --rows 2", "status", "network inspect " + s.networkPath,
		"issuer keygen --out key", "encrypt " + payloads, "submit --state state " + payloads, "receipt verify " + s.writeFile(formatJSONLine(receipt)),
		"lookup " + receipt.SubmissionID.String(), "outputs --round 1", "verify --round 1", "export --round 1 --out round", "mirror --to 1 --out mirror",
	} {
		var stderr strings.Builder
		root := newRootCommand()
		root.SetOut(fullDiskWriter{})
		root.SetErr(&stderr)
		if code := executeCommand(t.Context(), root, strings.Fields(commandLine)); code != exitFailure || !strings.Contains(stderr.String(), syscall.ENOSPC.Error()) {
			t.Errorf("petrel %s: exit code %d and error %q, expected a write error", commandLine, code, &stderr)
		}
	}
}
