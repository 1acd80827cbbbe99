package ceremony

import (
	"fmt"
	"strings"

	"petrel.example/petrel/internal/peer/transport"
)

var stepNames = map[step]string{
	stepConnect: "connect",
	stepCommit:  "exchange commitments",
	stepReveal:  "reveal and verify shares",
	stepSign:    "sign the network file",
}

// describeStep returns one line that names the current step and any restarts.
func (p *participant) describeStep() string {
	var text strings.Builder
	fmt.Fprintf(&text, "step %d of %d: %s", p.getStep(), stepSign, stepNames[p.getStep()])
	for offset, peer := range p.peers {
		if count := len(peer.retiredNonces); count > 0 {
			fmt.Fprintf(&text, "; after restart %d of %s", count, describeOperator(p.proposal.Operators[offset]))
		}
	}
	return text.String()
}

// describeWaiting returns one line for each operator that delays the current step,
// with the reason. Each line starts with a newline.
func (p *participant) describeWaiting(statuses []transport.PeerStatus) string {
	connectionErrors := map[int]string{}
	for _, status := range statuses {
		if status.Error != nil {
			connectionErrors[status.Index] = fmt.Sprintf("no connection to %s: %v", status.Address, status.Error)
		}
	}
	var text strings.Builder
	for _, operator := range p.findMissingOperators() {
		reason, isUnreachable := connectionErrors[operator]
		if !isUnreachable {
			reason = p.explainDelay(p.peers[operator-1])
		}
		fmt.Fprintf(&text, "\n  waiting for %s: %s", describeOperator(p.proposal.Operators[operator-1]), reason)
	}
	return text.String()
}

// explainDelay says why a reachable peer has not contributed to the current step.
func (p *participant) explainDelay(peer peerState) string {
	if peer.problem != "" {
		return peer.problem
	}
	if peer.latest == nil {
		return "it has not connected to this operator at " + p.proposal.Operators[p.self-1].PeerAddress
	}
	for offset, nonce := range peer.latest.Nonces {
		if nonce != p.peers[offset].nonce {
			return "it has not accepted the current process of " + describeOperator(p.proposal.Operators[offset])
		}
	}
	return "it has not reached this step"
}
