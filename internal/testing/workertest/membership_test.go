package workertest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/pool/membership"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

// site is operator 1 of a cluster, whose pool is set up by the commands of docs/pools.md.
type site struct {
	*clustertest.Cluster
	directory string
	nextPort  int
}

func startSite(t *testing.T) *site {
	t.Parallel()
	c := clustertest.NewCluster(t, 3, clustertest.NewParameters())
	s := &site{Cluster: c, directory: c.GetOperatorDirectory(1), nextPort: clustertest.ReservePorts(t)}
	requireMatch(t, runPetrel(t, 2, "operator", "add-worker", "--dir", s.directory, "first"), "has no pool_listen")
	c.EditConfig(s.directory, func(config *operatordir.Config) { config.PoolListen = s.allocateAddress() })
	c.StartOperators(1, 2, 3)
	return s
}

func (s *site) allocateAddress() string {
	s.nextPort++
	return fmt.Sprintf("127.0.0.1:%d", s.nextPort)
}

func (s *site) getPath(name string) string { return filepath.Join(s.Directory, name) }

func (s *site) addWorker(name string) (token string) {
	return runPetrel(s.T, 0, "operator", "add-worker", "--dir", s.directory, name)
}

func (s *site) joinWorker(expectedCode int, name, token string) string {
	s.T.Helper()
	return runPetrel(s.T, expectedCode,
		"worker", "join", "--dir", s.getPath(name), "--token", token, "--peer-address", s.allocateAddress())
}

func (s *site) startWorker(name string) *clustertest.Process {
	command := exec.Command(clustertest.GetExecutable(s.T), "worker", "run", "--dir", s.getPath(name))
	return clustertest.StartProcess(s.T, command, s.getPath("logs/"+name+".log"))
}

func TestWorkersJoinAndLeaveWithoutARestart(t *testing.T) {
	s := startSite(t)
	load := s.StartLoad(clustertest.NewWorkload())
	s.joinWorker(0, "first", s.addWorker("first"))
	first := s.startWorker("first")
	waitForStates(s.Cluster, 1, wire.WorkerActive)
	requireNextShuffle(s.Cluster, s.Client.GetOpenRound())

	token := s.addWorker("second")
	waitForStates(s.Cluster, 1, wire.WorkerActive, wire.WorkerInvited)
	s.joinWorker(0, "second", token)
	s.startWorker("second")
	waitForStates(s.Cluster, 1, wire.WorkerActive, wire.WorkerActive)
	manual, err := os.ReadFile("../../../docs/pools.md")
	s.RequireSuccess(err)
	for _, match := range regexp.MustCompile(`# TYPE (petrel_(?:worker|lan)_\w+)`).FindAllStringSubmatch(fetchMetrics(s.Cluster, 1), -1) {
		requireMatch(t, string(manual), "`"+match[1]+"`")
	}

	runPetrel(t, 0, "operator", "remove-worker", "--dir", s.directory, "first")
	first.WaitForExit(1)
	first.WaitForOutput("it has been removed")
	waitForStates(s.Cluster, 1, wire.WorkerActive)
	requireNextShuffle(s.Cluster, s.Client.GetOpenRound())
	load.Finish()
}

func TestWorkerIsRefusedWithTheCause(t *testing.T) {
	s := startSite(t)
	text := s.addWorker("first")
	token, err := membership.ParseToken(text)
	s.RequireSuccess(err)
	requireMatch(t, s.joinWorker(2, "truncated", text[:len(text)-9]), "truncated or mistyped")
	for expected, edit := range map[string]func(*membership.Token){
		"the token is unknown": func(token *membership.Token) { token.Secret[0]++ },
		"belongs to network":   func(token *membership.Token) { token.Target.NetworkID[0]++ },
		"has another key":      func(token *membership.Token) { token.Target.Key = s.Network.Operators[1].IdentityKey },
	} {
		wrong := token
		edit(&wrong)
		requireMatch(t, s.joinWorker(1, "first", wrong.Encode()), expected)
	}
	unreachable := token
	unreachable.Target.Address = s.allocateAddress()
	requireMatch(t, s.joinWorker(3, "first", unreachable.Encode()), "must be running")
	requireMatch(t, runPetrel(t, 2, "worker", "run", "--dir", s.getPath("first")), "petrel worker join")
	requireMatch(t, s.joinWorker(2, "operator-1", text), "is an operator's directory")

	s.joinWorker(0, "first", text)
	s.joinWorker(0, "first", text)
	requireMatch(t, s.joinWorker(1, "second", text), "already been used")
	requireMatch(t, runPetrel(t, 2, "operator", "add-worker", "--dir", s.directory, "first"), "already joined")
	requireMatch(t, runPetrel(t, 2, "operator", "remove-worker", "--dir", s.directory, "third"), `no worker is called "third"`)

	otherRelease := filepath.Join(t.TempDir(), "petrel")
	runProgram(t, 0, "go", "build", "-o", otherRelease,
		"-ldflags", "-X petrel.example/petrel/internal/platform/buildinfo.commit=other", "petrel.example/petrel/cmd/petrel")
	requireMatch(t, runProgram(t, 1, otherRelease, "worker", "run", "--dir", s.getPath("first")), `runs release ".*commit other`)

	s.startWorker("first")
	waitForStates(s.Cluster, 1, wire.WorkerActive)
	requireMatch(t, runPetrel(t, 1, "worker", "run", "--dir", s.getPath("first")), "another worker is running")
	if secret := strings.TrimSpace(text); strings.Contains(string(s.ReadLog(1)), secret[len(secret)-16:]) {
		t.Error("the operator's log has the token")
	}
}

func TestPoolDestroysTheKeyShareWhenTheNetworkEnds(t *testing.T) {
	c := startCluster(t, 1)
	finalRound, draftPath := c.Client.GetOpenRound()+protocol.AmendmentDelay+2, filepath.Join(t.TempDir(), "draft.json")
	draft := runPetrel(t, 0, "network", "amend", "--network", c.GetNetworkPath(), "--final-round", fmt.Sprint(finalRound))
	c.RequireSuccess(os.WriteFile(draftPath, []byte(draft), 0o644))
	for _, operator := range []int{1, 2} {
		runPetrel(t, 0, "operator", "approve", "--dir", c.GetOperatorDirectory(operator), draftPath)
	}
	load := c.StartIssuerLoad(clustertest.NewWorkload(), c.IssuerKey, finalRound)
	c.WaitForLog("share.key is destroyed", 1)
	waitForStates(c, 1, wire.WorkerActive)
	c.VerifyTranscript(1, finalRound)
	load.Finish()
}

func TestClusterInitWritesDirectoriesForSeparateHosts(t *testing.T) {
	if testing.Short() {
		t.Skip("runs operator processes")
	}
	t.Parallel()
	if listener, err := net.Listen("tcp", "127.0.0.2:0"); err != nil {
		t.Skip("needs several loopback addresses")
	} else {
		listener.Close()
	}
	hostsPath, directory := filepath.Join(t.TempDir(), "hosts"), t.TempDir()
	hosts := "# coordinator, then workers\r\n127.0.0.2 127.0.0.2, 127.0.0.3\r\n\r\n127.0.0.4\r\n127.0.0.5\t127.0.0.6"
	if err := os.WriteFile(hostsPath, []byte(hosts), 0o644); err != nil {
		t.Fatal(err)
	}
	runPetrel(t, 0, "cluster", "init", "--dir", directory, "--hosts", hostsPath, "--base-port", "0", "--round-duration", "2s")
	if err := os.RemoveAll(filepath.Join(directory, "logs")); err != nil {
		t.Fatal(err)
	}
	copied := t.TempDir()
	runProgram(t, 0, "cp", "-R", directory+"/.", copied)
	c := clustertest.OpenCluster(t, localcluster.Options{Directory: copied, Executable: clustertest.GetExecutable(t)})
	worker, err := operatordir.OpenWorker(filepath.Join(directory, "operator-1-worker-2"))
	c.RequireSuccess(err)
	requireMatch(t, fmt.Sprint(worker.Config.Coordinator, " ", worker.Config.PeerAddress, " ", c.ListWorkers()),
		`^127.0.0.2:\d+ 127.0.0.3:\d+ \[operator-1-worker-1 operator-1-worker-2 operator-3-worker-1\]$`)
	c.Flags = map[int][]string{1: {"--trust-data"}, 2: {"--trust-data"}, 3: {"--trust-data"}}
	startProcesses(c)
	load := c.StartLoad(clustertest.NewWorkload())
	requireNextShuffle(c, c.Client.GetOpenRound())
	load.Finish()
}
