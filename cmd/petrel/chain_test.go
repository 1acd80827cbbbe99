package main

import (
	"encoding/base64"
	"fmt"
	"net/http/httptest"
	"testing"

	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

// movedNetwork has moved two of its three operators in round 1, which has also published one submission.
type movedNetwork struct {
	*apitest.Cluster
	session      userSession
	submissionID string
	firstHash    string
}

// startMovedChain returns three networks. The last has published four rounds, and its round 5 is open.
// Server.SetFaults applies only to the addresses of a network file, and stopMoved stops the others.
func startMovedChain(t *testing.T) (chain []*movedNetwork, stopMoved func(*movedNetwork)) {
	first, session := startMockNetwork(t, apitest.WithOpenRound(15))
	movedServers := map[*movedNetwork][]*httptest.Server{}
	for index := range 3 {
		network := &movedNetwork{Cluster: first, session: *session}
		if index > 0 {
			network.Cluster = chain[index-1].StartSuccessor(t, apitest.WithOpenRound(15-5*index), func(proposal *protocol.NetworkProposal) { proposal.Issuers = first.Issuers })
			network.IssuerKey, network.session.networkPath = first.IssuerKey, session.writeFile(string(network.Encode()))
			first.SendHandover(t, network.Cluster)
		}
		var move protocol.Amendment
		for i, server := range network.Servers[:2] {
			moved := httptest.NewServer(api.New(server.Config))
			t.Cleanup(moved.Close)
			movedServers[network] = append(movedServers[network], moved)
			move.Addresses = append(move.Addresses, protocol.AddressChange{Operator: i + 1, APIURL: moved.URL})
		}
		network.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
		network.submissionID = network.AddSubmissions(network.GenerateSubmissions(1, 1))[0].SubmissionID.String()
		network.firstHash = network.PublishRound(move).Header.HeaderHash.String()
		chain = append(chain, network)
	}
	for range 3 {
		chain[2].AddSubmissions(chain[2].GenerateSubmissions(3, 1))
		chain[2].PublishRound()
	}
	return chain, func(network *movedNetwork) {
		for _, moved := range movedServers[network] {
			moved.Close()
		}
	}
}

func TestCommandsFollowMovesAndHandovers(t *testing.T) {
	t.Parallel()
	chain, stopMoved := startMovedChain(t)
	last, mirror := chain[2], t.TempDir()
	// useLastNetwork runs the commands that need no old round. Those that write take no mirror.
	useLastNetwork := func(s userSession, flags string, canWrite bool) {
		s.runCommand("", "lookup "+last.submissionID+flags).expectExit(0, "published in round 1")
		cursor := fmt.Sprintf(" --after %s:1:0:%s", last.ID, last.firstHash)
		s.runCommand("", "outputs"+cursor+flags+" --state", t.TempDir()).expectExit(0, `"round":3`)
		if canWrite {
			s.runCommand(generatePayloadLines(1), "submit KEY"+flags+" --state", s.writeFile("")).expectExit(0, `"round":5`)
			encrypted := base64.StdEncoding.EncodeToString(last.GenerateSubmissions(5, 1)[0][:])
			s.runCommand(encrypted, "submit --encrypted"+flags+" --state", s.writeFile("")).expectExit(0, `"round":5`)
		}
	}
	readAllNetworks := func(network *movedNetwork, flags string) {
		s := network.session
		for _, other := range chain {
			s.runCommand("", "lookup "+other.submissionID+flags).expectExit(0, "published in round 1")
		}
		s.runCommand("", "outputs --state "+t.TempDir()+flags).expectExit(0, network.firstHash, last.firstHash)
		s.runCommand("", "verify --from 1"+flags).expectExit(0, "Round 1 verified")
	}

	for _, network := range chain {
		s := network.session
		useLastNetwork(s, "", true)
		readAllNetworks(network, "")
		s.runCommand("", "export --operator 1 --round 1 --out", t.TempDir()).expectExit(0)
		s.runCommand("", "monitor --once --state", t.TempDir()).expectExit(0)
		s.runCommand("", "status").expectExit(0)
		s.runCommand("", "trace").expectExit(0)
	}
	for index, lastRound := range []string{"6", "6", "4"} {
		chain[index].session.runCommand("", "mirror --to "+lastRound+" --out", mirror).expectExit(0)
	}

	for _, network := range chain[:2] {
		stopMoved(network)
		network.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	}
	for _, network := range chain {
		useLastNetwork(network.session, " --successor "+chain[1].session.networkPath+" --successor "+last.session.networkPath, true)
		useLastNetwork(network.session, " --mirror "+mirror, false)
		readAllNetworks(network, " --mirror "+mirror)
	}
}
