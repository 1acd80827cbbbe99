package main

import (
	"cmp"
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

func buildProgram(t *testing.T, directory string, flags ...string) string {
	path := filepath.Join(t.TempDir(), "program")
	command := exec.Command("go", append([]string{"build", "-C", directory, "-o", path}, flags...)...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("go build in %s: %v\n%s", directory, err, output)
	}
	return path
}

// buildWalletOutsideCheckout builds a copy of this package in a module of its
// own, where the compiler refuses any import of an internal package.
func buildWalletOutsideCheckout(t *testing.T) string {
	directory, repository := t.TempDir(), requireValue(filepath.Abs(repositoryDirectory))
	requireSuccess(os.CopyFS(directory, os.DirFS(".")))
	module := fmt.Appendf(nil, "module wallet.example/wallet\ngo 1.26.8\nrequire petrel.example/petrel v0.0.0\nreplace petrel.example/petrel => %q\n", repository)
	requireSuccess(os.WriteFile(filepath.Join(directory, "go.mod"), module, 0o644))
	requireSuccess(os.WriteFile(filepath.Join(directory, "go.sum"), requireValue(os.ReadFile(filepath.Join(repository, "go.sum"))), 0o644))
	return buildProgram(t, directory, "-mod=mod")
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
func (w *testWallet) generateKeys(t *testing.T, name string) tokenKeys {
	requireSuccess(w.startProcess(t, "keygen -data "+name).Wait(t.Context()))
	var keysByKind map[string]tokenKeys
	requireSuccess(readJSONFile(name, filepath.Join(w.directory, name, "public.json"), &keysByKind))
	return keysByKind[publicKeyKind]
}

// serverProcess is a program behind a reverse proxy, which keeps its URL across restarts.
type serverProcess struct {
	*clustertest.Process
	wallet         *testWallet
	arguments, url string
	target         atomic.Pointer[url.URL] // Nil while the program is down.
}

func (w *testWallet) startServer(t *testing.T, arguments string) *serverProcess {
	s := &serverProcess{wallet: w, arguments: arguments + " -listen 127.0.0.1:0"}
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(cmp.Or(s.target.Load(), &url.URL{})) },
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
	s.target.Store(requireValue(url.Parse(strings.Fields(s.WaitForMatch(`listening on \S+\n`))[2])))
	t.Cleanup(func() { s.target.Store(nil) })
}

func (s *serverProcess) killProgram() {
	s.target.Store(nil)
	s.Kill()
}

// startServers starts the payout worker and the back end.
func (w *testWallet) startServers(t *testing.T, flags string, deposits map[string]int) (worker, backend *serverProcess) {
	w.writeFile("deposits.json", requireValue(json.Marshal(deposits)))
	worker = w.startServer(t, "payout -data payout "+flags)
	return worker, w.startServer(t, "backend -data backend -deposits deposits.json -payout "+worker.url+" "+flags)
}

// newDevice returns a device in this process.
func (w *testWallet) newDevice(t *testing.T, backend service, pinnedKeys tokenKeys) device {
	db := requireValue(openDatabase(t.TempDir()))
	t.Cleanup(func() { db.store.Close() })
	return device{client.New(w.network, client.Options{Transport: backend.transport}), db, backend, pinnedKeys, io.Discard}
}

func (w *testWallet) startProcess(t *testing.T, arguments string) *clustertest.Process {
	command := exec.Command(w.executable, strings.Fields(arguments)...)
	command.Dir = w.directory
	command.Env = append(os.Environ(), "PETREL_NETWORK="+w.networkPath, "PETREL_ISSUER_KEY="+w.issuerKeyPath)
	return clustertest.StartProcess(t, command, filepath.Join(t.TempDir(), "log"))
}

// expectCounters compares all counters under prefix in the database of a program that has exited.
func (w *testWallet) expectCounters(t *testing.T, name, prefix string, expected map[string]int) {
	t.Helper()
	db, actual := requireValue(openDatabase(filepath.Join(w.directory, name))), map[string]int{}
	defer db.store.Close()
	requireSuccess(db.runTransaction(func(tx *transaction) error {
		for _, suffix := range tx.listSuffixes(prefix) {
			if value := tx.addToCounter(prefix+suffix, 0); value != 0 {
				actual[prefix+suffix] = value
			}
		}
		return nil
	}))
	if !maps.Equal(actual, expected) {
		t.Errorf("the database %s holds %.2000s, expected %.2000s", name, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected %q", err, expected)
	}
}
