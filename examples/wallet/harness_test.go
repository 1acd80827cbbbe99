package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

const repositoryDirectory = "../.."

func TestMain(m *testing.M) { clustertest.RunTests(m) }

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// testWallet runs the wallet's programs against one network.
type testWallet struct {
	network                                *protocol.Network
	executable, networkPath, issuerKeyPath string
	directory                              string // The working directory of the programs.
}

// startOperatorProcesses returns a wallet on a network of real operators.
func startOperatorProcesses(t *testing.T, executable string, operatorCount int) *testWallet {
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MaxMessageDelay, parameters.ReleaseDelay = 4*time.Second, 250*time.Millisecond, time.Second
	cluster := clustertest.StartCluster(t, operatorCount, parameters)
	return &testWallet{cluster.Network, executable, cluster.GetNetworkPath(), cluster.GetIssuerKeyPath(), t.TempDir()}
}

// startMockNetwork returns a wallet on a network whose rounds the test publishes.
func startMockNetwork(t *testing.T, executable string, options ...func(*protocol.NetworkProposal)) (*apitest.Cluster, *testWallet) {
	cluster := apitest.Start(t, 3, options...)
	w := &testWallet{cluster.Network.Network, executable, "network.json", "issuer.key", t.TempDir()}
	w.writeFile(w.networkPath, cluster.Encode())
	w.writeFile(w.issuerKeyPath, fmt.Appendf(nil, "petrel-issuer-key-v1:%x", cluster.IssuerKey.Seed()))
	return cluster, w
}

func (w *testWallet) writeFile(name string, content []byte) {
	requireSuccess(os.WriteFile(filepath.Join(w.directory, name), content, 0o600))
}

// generateKeys runs keygen for the directory name and returns the public keys.
func (w *testWallet) generateKeys(t *testing.T, name string) *token.PublicKeys {
	requireSuccess(w.startProcess(t, "keygen -data "+name).Wait(t.Context()))
	return w.readPublicKeys(name)
}

func (w *testWallet) readPublicKeys(name string) *token.PublicKeys {
	return requireValue(readSecretFile(name, filepath.Join(w.directory, name, "public.json"), token.ParsePublicKeys))
}

// serverProcess is a program behind a reverse proxy, which keeps its URL across restarts.
type serverProcess struct {
	*clustertest.Process
	wallet         *testWallet
	arguments, url string
	target         atomic.Pointer[url.URL] // Nil while the program is down.
	requestCount   atomic.Int64
}

func (w *testWallet) startServer(t *testing.T, arguments string) *serverProcess {
	s := &serverProcess{wallet: w, arguments: arguments + " -listen 127.0.0.1:0"}
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(cmp.Or(s.target.Load(), &url.URL{}))
			s.requestCount.Add(1)
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: 1000},
		ErrorLog:  log.New(io.Discard, "", 0),
	})
	s.url = proxy.URL
	s.startProgram(t)
	t.Cleanup(proxy.Close)
	return s
}

func (s *serverProcess) startProgram(t *testing.T) {
	s.Process = s.wallet.startProcess(t, s.arguments)
	s.target.Store(requireValue(url.Parse(strings.Fields(s.WaitForMatch(`(listening on|following network) \S+\n`))[2])))
	t.Cleanup(func() { s.target.Store(nil) })
}

func (s *serverProcess) killProgram() {
	s.target.Store(nil)
	s.Kill()
}

// startServers starts the payout worker and the back end.
func (w *testWallet) startServers(t *testing.T, flags string, deposits map[string]int) (worker, backend *serverProcess) {
	w.writeFile("deposits.json", requireValue(json.Marshal(deposits)))
	return w.startServer(t, "payout -data ledger "+flags), w.startServer(t, "backend -data ledger -deposits deposits.json "+flags)
}

// newDevice returns a device in this process.
func (w *testWallet) newDevice(t *testing.T, backend service) device {
	return device{client.New(w.network, client.Options{Transport: backend.transport}), openTestDatabase(t, t.TempDir()), backend, 1, io.Discard, ""}
}

// newTokenDevice also writes the device's seed to the file "seed".
func (w *testWallet) newTokenDevice(t *testing.T, backend service, pinnedKeys *token.PublicKeys) *token.Device {
	var seed token.Seed
	rand.Read(seed[:])
	w.writeFile("seed", fmt.Appendf(nil, "\ufeff%X\r\n", seed))
	return w.newDevice(t, backend).newTokenDevice(pinnedKeys, seed)
}

func openTestDatabase(t *testing.T, directory string) *database {
	db := requireValue(openDatabase(t.Context(), directory))
	t.Cleanup(func() { db.connections.Close() })
	return db
}

// readLedger runs a transaction on the database of the back end and the worker.
func (w *testWallet) readLedger(t *testing.T, read func(*transaction)) {
	requireSuccess(openTestDatabase(t, filepath.Join(w.directory, "ledger")).updateRecords(t.Context(), func(tx *transaction) error {
		read(tx)
		return nil
	}))
}

func (w *testWallet) startProcess(t *testing.T, arguments string) *clustertest.Process {
	command := exec.Command(w.executable, strings.Fields(arguments)...)
	command.Dir = w.directory
	command.Env = append(os.Environ(), "PETREL_NETWORK="+w.networkPath, "PETREL_ISSUER_KEY="+w.issuerKeyPath)
	return clustertest.StartProcess(t, command, filepath.Join(t.TempDir(), "log"))
}

// expectCounters compares all counters under prefix in the ledger.
func (w *testWallet) expectCounters(t *testing.T, prefix string, expected map[string]int) {
	t.Helper()
	actual := map[string]int{}
	w.readLedger(t, func(tx *transaction) {
		for _, key := range tx.listKeys(prefix) {
			if value := tx.addToCounter(key, 0); value != 0 {
				actual[key] = value
			}
		}
	})
	if !maps.Equal(actual, expected) {
		t.Errorf("the ledger holds %.2000s, expected %.2000s", fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected %q", err, expected)
	}
}
