package opstest

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// auditorHost runs the services of docs/auditing.md with the files in deploy/.
type auditorHost struct {
	*shell
	monitorAddress, mirrorAddress, prometheusAddress string
	replacements                                     []string
	getDeliveries                                    func() string
}

func startAuditorHost(s *shell) *auditorHost {
	requirePrograms(s.T, "prometheus", "promtool", "prometheus-alertmanager")
	basePort := clustertest.ReservePorts(s.T)
	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+offset) }
	h := &auditorHost{shell: s, monitorAddress: getAddress(1), mirrorAddress: getAddress(2), prometheusAddress: getAddress(3), getDeliveries: s.startAlertmanager(getAddress(4))}
	h.replacements = []string{"127.0.0.1:17300", h.monitorAddress, "127.0.0.1:17301", h.mirrorAddress, "127.0.0.1:9093", getAddress(4),
		"15s", "1s", "/usr/local/bin/", "", "/etc/petrel/", "", "/var/lib/", "", "/srv/", ""}
	s.installFile("deploy/auditor-alerts.yml")
	s.installFile("deploy/auditor-prometheus.yml", h.replacements...)
	s.startCommand("prometheus.log", "prometheus --config.file=auditor-prometheus.yml --storage.tsdb.path=tsdb --web.listen-address=%s", h.prometheusAddress)
	return h
}

// startService runs the ExecStart line of a unit in deploy/.
func (h *auditorHost) startService(name string) *clustertest.Process {
	h.installFile("deploy/"+name+".service", h.replacements...)
	return h.startCommand(name+".log", regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(h.readFile("%s.service", name))[1], []any{}...)
}

// waitForAlerts waits until exactly expectedCount alerts whose names match pattern are firing.
func (h *auditorHost) waitForAlerts(expectedCount int, pattern string) {
	h.Helper()
	h.waitForSeriesCount(h.prometheusAddress, expectedCount, fmt.Sprintf(`ALERTS{alertname=~%q, alertstate="firing"}`, pattern))
}

func (s *shell) waitForSeriesCount(prometheusAddress string, expectedCount int, series string) {
	s.Helper()
	query := url.QueryEscape(fmt.Sprintf("count(%s) or vector(0)", series))
	s.waitForText(fmt.Sprintf(`,"%d"]`, expectedCount), func() string { return fetchText("http://" + prometheusAddress + "/api/v1/query?query=" + query) })
}

func TestAuditorAlertsFireInPrometheus(t *testing.T) {
	t.Parallel()
	h, cluster := startAuditorHost(newShell(t)), apitest.Start(t, 3, apitest.WithOpenRound(3))
	h.writeFile("network.json", string(cluster.Encode()))
	monitor := h.startService("petrel-monitor")
	h.startService("petrel-mirror")
	const findings = "PetrelMonitor(RoundOverdue|NewIssuer|InvalidTranscript|Fork)"
	h.waitForText("PetrelMonitorRoundOverdue firing", h.getDeliveries)
	h.waitForAlerts(1, findings)
	h.waitForSeriesCount(h.prometheusAddress, 1, `ALERTS{alertname="PetrelMirrorStale"}`)

	issuer, _ := testnet.GenerateSigningKey()
	cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}})
	cluster.PublishRound()
	h.waitForText("PetrelMonitorNewIssuer firing", h.getDeliveries)
	h.waitForText("PetrelMonitorRoundOverdue resolved", h.getDeliveries)
	h.waitForAlerts(1, findings)
	h.waitForSeriesCount(h.prometheusAddress, 2, "petrel_mirror_latest_round == 2 or petrel_monitor_latest_round == 2 and petrel_monitor_unverified_rounds == 0")

	cluster.SetFaults(apitest.Faults{TranscriptError: os.ErrNotExist})
	cluster.AddSubmissions(cluster.GenerateSubmissions(3, 2))
	cluster.SetFaults(apitest.Faults{Transcript: cluster.ForgeShuffle(cluster.PublishRound())}, 3)
	h.waitForText("PetrelMonitorInvalidTranscript firing", h.getDeliveries)
	h.waitForAlerts(1, "PetrelMirrorRejectedTranscript")
	cluster.SetFaults(apitest.Faults{}, 1, 2)
	monitor.WaitForOutput(`"event":"verified","round":3`)

	monitor.Kill()
	h.waitForSeriesCount(h.prometheusAddress, 0, "petrel_monitor_fork")
	cluster.Fork(2).PublishRound()
	h.startService("petrel-monitor")
	h.waitForText("PetrelMonitorFork firing", h.getDeliveries)
	h.waitForAlerts(3, findings) // The earlier two have survived the kill.
	h.expectOutput(0, "Valid evidence: fork in round 1", "petrel verify --evidence petrel-monitor.log")
	h.checkMetricNames("auditor-alerts.yml", "auditing-reference.md", fetchText("http://"+h.monitorAddress+"/metrics"), fetchText("http://"+h.mirrorAddress+"/metrics"))
}

func TestMonitorReportsALostQuorumAndANewIssuer(t *testing.T) {
	t.Parallel()
	n := startNetworkOfSize(t, 3)
	monitor := n.startCommand("monitor.log", "petrel monitor --state state --overdue-after 2s --poll-interval 200ms")
	_, round := n.submitPayload()
	monitor.WaitForMatch(fmt.Sprintf(`Round %d verified in .* 1 inputs`, round))
	n.expectOutput(2, "in use by another monitor", "petrel monitor --state state --once")
	n.stopOperator(2)
	n.stopOperator(3)
	var lateRound uint64
	clustertest.WaitUntil(t, 100*time.Millisecond, func() error {
		if lateRound = n.GetStatus(1).LatestRound + 1; !strings.Contains(monitor.ReadLog(), fmt.Sprintf("Round %d is overdue", lateRound)) {
			return fmt.Errorf("round %d is not reported as overdue:\n%s", lateRound, monitor.ReadLog())
		}
		return nil
	})
	n.checkError(n.StartOperator(2))
	n.checkError(n.StartOperator(3))
	monitor.WaitForOutput(fmt.Sprintf("Round %d verified", lateRound))
	n.waitUntilAllReady()
	issuer := n.runCommand("petrel issuer keygen --out second.key")
	n.writeFile("amendment.json", n.runCommand("petrel network amend --network network.json --add-issuer %s", issuer))
	n.adoptAmendment("")
	monitor.WaitForOutput("add issuer " + issuer)
}

func TestMonitorLosesNoEventThroughKills(t *testing.T) {
	t.Parallel()
	const killCount, roundsPerKill = 25, 3
	s, cluster, random := newShell(t), apitest.Start(t, 3), rand.New(rand.NewPCG(1, 2))
	s.writeFile("network.json", string(cluster.Encode()))
	var expectedEvents []string
	publishRounds := func() {
		for range roundsPerKill {
			round := cluster.PublishRound(protocol.Amendment{MaxRoundSize: 1000 + len(expectedEvents)}).Header.Round
			expectedEvents = append(expectedEvents, fmt.Sprintf(`"amendment","round":%d,`, round), fmt.Sprintf(`"verified","round":%d,`, round))
		}
	}
	startMonitor := func() *clustertest.Process {
		return s.startCommand("monitor.log", "petrel monitor --state state --json --once")
	}
	publishRounds()
	process, start := startMonitor(), time.Now()
	process.WaitForExit(0)
	runDuration := time.Since(start)
	for range killCount {
		publishRounds()
		process = startMonitor()
		time.Sleep(time.Duration(random.Float64() * 1.5 * float64(runDuration)))
		process.Kill()
	}
	startMonitor().WaitForExit(0)
	log := s.readFile("monitor.log")
	for _, event := range expectedEvents {
		if !strings.Contains(log, event) {
			t.Errorf("the event %s is missing", event)
		}
	}
	if match := regexp.MustCompile(`.*("invalid"|"fork"|petrel:).*`).FindString(log); match != "" {
		t.Errorf("unexpected line %s", match)
	}
	if paths, _ := filepath.Glob(s.getPath("state/*/.*")); len(paths) > 0 {
		t.Errorf("temporary files remain: %v", paths)
	}
	if output := s.runCommand("petrel monitor --state state --once"); output != "" {
		t.Errorf("a run without new rounds printed %q", output)
	}
}
