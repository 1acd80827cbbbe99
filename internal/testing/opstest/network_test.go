package opstest

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

const parameterFlags = " --round-duration 4s --min-round-size 1 --max-message-delay 250ms --release-delay 1s "

// network is a set of operators that was made with the commands of the manual, in
// the layout of package localcluster.
type network struct {
	*shell
	*clustertest.Cluster
	basePort, operatorCount int
	issuer                  string
	receipted               loadgen.RequestRecord // The submissions of requireReceipts.
}

// The ports of operator i are basePort plus i plus one of these offsets.
const (
	apiOffset = 10 * iota
	peerOffset
	adminOffset
	spareOffset
)

func newNetwork(t *testing.T) *network {
	sample.SkipUnlessSelected(t)
	n := &network{shell: newShell(t)}
	n.basePort, n.issuer = clustertest.ReservePorts(t), n.runCommand("petrel issuer keygen --out issuer.key")
	return n
}

// startNetwork returns nine ready operators.
func startNetwork(t *testing.T) *network { return startNetworkOfSize(t, 9) }

func startNetworkOfSize(t *testing.T, operatorCount int) *network {
	n := newNetwork(t)
	for range operatorCount {
		n.addOperator("")
	}
	n.generateKey("")
	n.startOperators()
	return n
}

func (n *network) getAddress(offset int) string { return fmt.Sprint("127.0.0.1:", n.basePort+offset) }

// addOperator creates the next operator. Its flags override the loopback addresses.
func (n *network) addOperator(flags string, arguments ...any) {
	n.operatorCount++
	index := n.operatorCount
	n.runCommand("petrel operator init --dir operator-%d --name operator-%d --api-url http://%s --peer-address %s --admin-listen %s "+flags,
		append([]any{index, index, n.getAddress(apiOffset + index), n.getAddress(peerOffset + index), n.getAddress(adminOffset + index)}, arguments...)...)
}

// generateKey proposes the network with additional flags and runs key generation.
func (n *network) generateKey(flags string, arguments ...any) {
	for offset := range n.operatorCount {
		flags += fmt.Sprintf(" operator-%d/operator.json", offset+1)
	}
	n.writeFile("proposal.json", n.runCommand("petrel network propose --issuer "+n.issuer+parameterFlags+flags, arguments...))
	var proposal struct{ Fingerprint string }
	n.checkError(json.Unmarshal([]byte(n.runCommand("petrel network inspect --json proposal.json")), &proposal))
	var processes []*clustertest.Process
	for offset := range n.operatorCount {
		processes = append(processes, n.startCommand("dkg.log", "petrel operator dkg --timeout 3m --dir operator-%d --expect %s proposal.json", offset+1, proposal.Fingerprint))
	}
	for _, process := range processes {
		n.checkError(process.Wait(n.Context()))
	}
	n.writeFile("network.json", n.readFile("operator-1/network.json"))
}

func (n *network) openCluster() {
	n.Cluster = clustertest.OpenCluster(n.shell.T, localcluster.Options{Directory: n.directory, Executable: clustertest.GetExecutable(n.shell.T)})
}

func (n *network) startOperators() {
	n.openCluster()
	for _, member := range n.Network.Operators {
		n.checkError(n.StartOperator(member.Index))
	}
	n.waitUntilAllReady()
}

// isDelayOutcome reports whether a slow machine can explain outcome: a retry hint, a
// timeout, or the end of a short label.
func isDelayOutcome(outcome string) bool {
	return wire.Code(outcome).IsRetryable() || wire.Code(outcome) == wire.CodeExpired || outcome == loadgen.OutcomeNoResponse
}

// requireReceipts waits until each running operator has given a receipt as the entry.
func (n *network) requireReceipts() {
	n.Helper()
	for _, member := range n.Network.Operators {
		if n.GetProcess(member.Index).HasExited() {
			continue
		}
		n.WaitUntil(func() error {
			payloads := testnet.GeneratePayloads(1)
			submissions, err := n.Client.Encrypt(n.getOpenRound(), payloads, n.IssuerKey)
			n.checkError(err)
			if _, err = n.Client.GetOperator(member.Index).Submit(n.Context(), submissions[0]); err == nil {
				n.receipted.Submissions = append(n.receipted.Submissions, loadgen.SubmissionRecord{
					ID: submissions[0].ID(n.Network.ID), PayloadHash: sha256.Sum256(payloads[0][:]), Outcome: loadgen.OutcomeReceipt,
				})
			}
			return err
		})
	}
}

// finishLoad checks the history of load and of requireReceipts against package loadgen's promises.
func (n *network) finishLoad(load *clustertest.Load) loadgen.Report {
	n.Helper()
	report := load.Finish(n.receipted)
	for outcome, count := range report.Outcomes {
		if outcome != loadgen.OutcomeReceipt && !isDelayOutcome(outcome) {
			n.Errorf("%d valid submissions have the outcome %s", count, outcome)
		}
	}
	return report
}

func (n *network) waitUntilAllReady() {
	n.Helper()
	n.waitForOutput(fmt.Sprintf("%[1]d of %[1]d operators are ready", n.Network.OperatorCount()), "petrel status")
}

// waitForMetric waits until a line of the operator's metrics starts with prefix.
func (n *network) waitForMetric(index int, prefix string) {
	n.Helper()
	n.waitForText("\n"+prefix, func() string { return fetchText("http://" + n.getAddress(adminOffset+index) + "/metrics") })
}

// stopOperator also checks that SIGTERM leads to exit code 0.
func (n *network) stopOperator(index int) {
	n.Helper()
	n.checkError(n.GetProcess(index).Stop())
}

func (n *network) editConfig(index int, oldAndNewTexts ...string) {
	name := fmt.Sprintf("operator-%d/config.toml", index)
	n.writeFile(name, strings.NewReplacer(oldAndNewTexts...).Replace(n.readFile("%s", name)))
}

func (n *network) getOpenRound() uint64 { return n.Network.OpenRound(time.Now()) }

func (n *network) waitForCutoff(round uint64) { time.Sleep(time.Until(n.Network.Cutoff(round))) }

// submitPayload publishes a random payload, and saves its receipt as receipts.jsonl.
func (n *network) submitPayload() (id protocol.SubmissionID, publishedRound uint64) {
	n.Helper()
	var receipt struct {
		SubmissionID   protocol.SubmissionID `json:"submission_id"`
		PublishedRound uint64                `json:"published_round"`
	}
	// A busy machine can miss a short label. The submission then expires with a proof, or is
	// published without a receipt. Only those two outcomes lead to another payload.
	n.WaitUntil(func() error {
		output, err := n.newCommand("petrel submit --random 1 --wait").Output()
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && !strings.Contains(string(exit.Stderr), "has a verified expiry proof") {
			n.Fatalf("petrel submit: %v\n%s", err, exit.Stderr)
		}
		if err == nil && len(output) == 0 {
			n.Fatalf("petrel submit succeeded and printed nothing")
		} else if err == nil && !strings.Contains(string(output), `"signatures"`) {
			return errors.New("petrel submit printed no receipt")
		}
		n.writeFile("receipts.jsonl", string(output))
		return err
	})
	n.checkError(json.Unmarshal([]byte(n.readFile("receipts.jsonl")), &receipt))
	return receipt.SubmissionID, receipt.PublishedRound
}

// adoptAmendment has the first quorum of operators approve amendment.json, and
// returns the first label to which it applies.
func (n *network) adoptAmendment(flags string) uint64 {
	command := "petrel operator approve amendment.json --dir operator-%d " + flags
	for offset := range n.Network.Quorum() {
		n.runCommand(command, offset+1)
	}
	n.waitForOutput("adopted in round", command, 1)
	var approval operator.Approval
	n.checkError(json.Unmarshal([]byte(n.runCommand(command+" --json", 1)), &approval))
	return approval.AdoptedRound + protocol.AmendmentDelay
}
