package protocol_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

// networkMembers are top-level members of a network file.
type networkMembers map[string]json.RawMessage

type networkVectors = vectorfile.File[networkMembers, bool]

func splitMembers(text []byte) (members networkMembers) {
	err := json.Unmarshal(text, &members)
	return cryptotest.Must(members, err)
}

func TestNetworkVectors(t *testing.T) {
	vectorfile.RunCases(t, "networks.json", addNetworkCases, evaluateNetwork)
}

func evaluateNetwork(file *networkVectors, replacements networkMembers) (bool, error) {
	members := splitMembers(file.NetworkFile)
	maps.Copy(members, replacements)
	_, err := protocol.ParseNetwork(cryptotest.Must(json.Marshal(members)))
	return err == nil, err
}

func addNetworkCases(network *testnet.Network, file *networkVectors) {
	original := splitMembers(network.Encode())
	addCase := func(name, message string, mutate func(*protocol.Network)) {
		changed := cryptotest.Must(protocol.ParseNetwork(network.Encode()))
		mutate(changed)
		members := splitMembers(changed.Encode())
		maps.DeleteFunc(members, func(name string, value json.RawMessage) bool { return bytes.Equal(value, original[name]) })
		file.AddCase(name, members, message == "", message)
	}
	// In these cases, the ID and all signatures are right for the changed file.
	addSignedCase := func(name, message string, mutate func(*protocol.Network)) {
		addCase(name, message, func(n *protocol.Network) {
			mutate(n)
			n.ID = n.ComputeID()
			for i, operator := range n.Operators {
				owner, _ := network.FindOperator(operator.IdentityKey)
				signer := &protocol.Network{ID: n.ID}
				signer.Operators = append(make([]protocol.Operator, i), operator)
				n.Signatures[i] = cryptotest.Must(roundrecord.NewKeys(signer, network.IdentityKeys[owner-1])).Sign(n.Statement())
			}
		})
	}
	addMemberCase := func(member, value, message string) {
		file.AddCase(member+" set to "+strings.Trim(value, `"`), networkMembers{member: json.RawMessage(value)}, false, message)
	}
	mismatch := protocol.ErrNetworkIDMismatch.Error()
	otherKey, _ := testnet.GenerateSigningKey()

	addCase("unchanged", "", func(*protocol.Network) {})
	addCase("addresses edited", "", func(n *protocol.Network) {
		n.Operators[0].APIURL, n.Operators[0].PeerAddress = "http://[::1]:8080/petrel", "[::1]:7101"
	})
	addSignedCase("successor with open admission and fractional durations", "", func(n *protocol.Network) {
		n.Issuers, n.OpenAdmission, n.Predecessor = nil, true, protocol.Hash{1}
		n.RoundDuration, n.MaxMessageDelay = 1001*time.Millisecond, 57*time.Millisecond
	})
	addCase("issuer replaced", mismatch, func(n *protocol.Network) { n.Issuers[0] = otherKey })
	addCase("open admission enabled", mismatch, func(n *protocol.Network) { n.OpenAdmission = true })
	addCase("genesis moved", mismatch, func(n *protocol.Network) { n.GenesisTime = n.GenesisTime.Add(time.Millisecond) })
	addCase("identity key replaced", mismatch, func(n *protocol.Network) { n.Operators[1].IdentityKey = otherKey })
	addCase("public key replaced", mismatch, func(n *protocol.Network) { slices.Reverse(n.Dealings[0].Commitments[0]) })
	addCase("ID recomputed", "invalid signature of operator 1", func(n *protocol.Network) { n.Issuers[0] = otherKey; n.ID = n.ComputeID() })
	addCase("signature missing", "too few signers", func(n *protocol.Network) { n.Signatures = n.Signatures[1:] })
	addCase("signature repeated", "repeated signer", func(n *protocol.Network) { n.Signatures[1] = n.Signatures[0] })
	addCase("index 0", "entry 1 has index 0", func(n *protocol.Network) { n.Operators[0].Index = 0 })
	addCase("index repeated", "entry 2 has index 1", func(n *protocol.Network) { n.Operators[1].Index = 1 })
	addCase("api_url with another scheme", "expected http://", func(n *protocol.Network) { n.Operators[0].APIURL = "javascript://operator.invalid" })
	addCase("peer_address without a port", "expected HOST:PORT", func(n *protocol.Network) { n.Operators[0].PeerAddress = "operator.invalid" })
	addSignedCase("identity key repeated", "the same identity_key", func(n *protocol.Network) { n.Operators[1].IdentityKey = n.Operators[0].IdentityKey })
	addSignedCase("share key repeated", "the same share_key", func(n *protocol.Network) { n.Operators[1].ShareKey = n.Operators[0].ShareKey })
	addSignedCase("name with a control character", "printable text", func(n *protocol.Network) { n.Operators[0].Name = "a\x1b[2J" })
	addSignedCase("issuer of small order", "not an Ed25519 public key", func(n *protocol.Network) { n.Issuers[0] = protocol.PublicKey{} })
	addSignedCase("issuer with the non-canonical y = p + 3", "", func(n *protocol.Network) {
		n.Issuers[0] = protocol.PublicKey(slices.Concat([]byte{0xf0}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	})
	addSignedCase("no issuer", "requires open_admission", func(n *protocol.Network) { n.Issuers = nil })
	addSignedCase("round duration 0", "round_duration 0s", func(n *protocol.Network) { n.RoundDuration = 0 })
	addSignedCase("commitment not canonical", "not a canonical point", func(n *protocol.Network) { cryptotest.SetHighBit(n.Dealings[1].Commitments[8][1][:]) })
	for _, count := range []int{0, network.Quorum() - 1, network.Quorum() + 1} {
		addSignedCase(fmt.Sprintf("polynomial with %d commitments", count), fmt.Sprintf("operator 2: %d commitments", count), func(n *protocol.Network) {
			n.Dealings[1].Commitments[3] = slices.Repeat(n.Dealings[1].Commitments[3], 2)[:count]
		})
	}
	addMemberCase("version", "2", "unsupported format version 2")
	addMemberCase("threshold", "1", "threshold 1")
	addMemberCase("payload_size", "255", "payload_size 255")
	addMemberCase("round_duration_seconds", "30.0001", "expected whole milliseconds")
	addMemberCase("genesis_time", `"2030-01-01"`, "expected an RFC 3339 time")
	// Go's time.Parse reads each of these as the signed time.
	genesisTime := network.GenesisTime.UTC()
	for _, text := range []string{
		genesisTime.Format("2006-01-02T15:04:05,000Z"),
		genesisTime.Format("2006-01-02T15:04:05.000") + "0000001Z",
		genesisTime.Add(24*time.Hour).Format("2006-01-02T15:04:05.000") + "+24:00",
	} {
		addMemberCase("genesis_time", `"`+text+`"`, "expected an RFC 3339 time")
	}
	addMemberCase("Version", "1", `unknown field "Version"`)
	addMemberCase("networ\u212a_id", string(original["network_id"]), `unknown field "networ\u212a_id"`)
	addMemberCase("comment", "1", `unknown field "comment"`)
}

func TestNetworkFileAsPeopleSaveIt(t *testing.T) {
	network := testnet.New(4)
	if network.Quorum() != 3 {
		t.Errorf("quorum of four is %d, expected 3", network.Quorum())
	}
	text := network.Encode()
	for name, variant := range map[string][]byte{
		"CRLF and byte order mark": append([]byte("\uFEFF"), bytes.ReplaceAll(text, []byte("\n"), []byte(" \r\n\r\n"))...),
		"UTF-16":                   cryptotest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)),
		"upper case with 0x":       bytes.Replace(text, []byte(network.ID.String()), []byte("0x"+strings.ToUpper(network.ID.String())), 1),
	} {
		if parsed, err := protocol.ParseNetwork(variant); err != nil || !reflect.DeepEqual(parsed, network.Network) {
			t.Errorf("%s: the parsed network differs (error %v)", name, err)
		}
	}
}

func TestProposalAndNetworkAreDistinguished(t *testing.T) {
	network := testnet.New(3)
	if _, err := protocol.ParseNetwork(network.NetworkProposal.Encode()); !errors.Is(err, protocol.ErrFileIsProposal) {
		t.Errorf("error %v, expected ErrFileIsProposal", err)
	}
	if _, err := protocol.ParseNetworkProposal(network.Encode()); !errors.Is(err, protocol.ErrFileIsNetwork) {
		t.Errorf("error %v, expected ErrFileIsNetwork", err)
	}
	proposal := cryptotest.Must(protocol.ParseNetworkProposal(network.NetworkProposal.Encode()))
	if proposal.Fingerprint() != network.Fingerprint() {
		t.Error("encoding changed the fingerprint")
	}
	if proposal.Operators[0].PeerAddress = "moved.invalid:1"; proposal.Fingerprint() == network.Fingerprint() {
		t.Error("the fingerprint does not cover peer_address")
	}
}

func TestProposalsThatLookTheSameHaveOneFingerprint(t *testing.T) {
	proposal := testnet.New(3).NetworkProposal
	proposal.Operators[0].Name = "Caf\u00e9"
	expected := proposal.Fingerprint()
	proposal.Operators[0].Name = " Cafe\u0301 "
	if parsed := cryptotest.Must(protocol.ParseNetworkProposal(proposal.Encode())); parsed.Fingerprint() != expected {
		t.Errorf("the name %+q gives another fingerprint", parsed.Operators[0].Name)
	}
}

func TestRoundOpensAtPreviousCutoff(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		parameters := protocol.Parameters{
			GenesisTime:   time.UnixMilli(rapid.Int64Range(0, 1<<42).Draw(t, "genesis")),
			RoundDuration: time.Duration(rapid.IntRange(100, 3_600_000).Draw(t, "duration")) * time.Millisecond,
		}
		round := rapid.Uint64Range(0, 1_000_000).Draw(t, "round")
		cutoff := parameters.Cutoff(round)
		if before, after := parameters.OpenRound(cutoff.Add(-1)), parameters.OpenRound(cutoff); before != round || after != round+1 {
			t.Errorf("open rounds around cutoff %d are %d and %d", round, before, after)
		}
		if parameters.Cutoff(rapid.Uint64Range(round, math.MaxUint64).Draw(t, "later round")).Before(cutoff) {
			t.Error("a later round has an earlier cutoff")
		}
	})
}

func FuzzParseNetwork(f *testing.F) {
	network := testnet.New(3)
	f.Add(network.Encode())
	f.Add(network.NetworkProposal.Encode())
	f.Add([]byte(`{"version":1,"genesis_time":"2030-01-01T00:00:00Z","round_duration_seconds":1e300}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := protocol.ParseNetwork(text); err == nil && parsed.ComputeID() != parsed.ID {
			t.Error("a network with a wrong ID was accepted")
		}
		if proposal, err := protocol.ParseNetworkProposal(text); err == nil {
			if reparsed, err := protocol.ParseNetworkProposal(proposal.Encode()); err != nil || reparsed.Fingerprint() != proposal.Fingerprint() {
				t.Errorf("encoding changed the proposal (error %v)", err)
			}
		}
	})
}
