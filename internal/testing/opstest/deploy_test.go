package opstest

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"petrel.example/petrel/protocol"
)

// fetchText returns the status line and the body of the response, or the error.
func fetchText(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.Status + "\n" + string(body)
}

// installFile copies the repository's file at path to the working directory, with replacements.
func (s *shell) installFile(path string, oldAndNewTexts ...string) {
	text, err := os.ReadFile(filepath.Join("../../..", path))
	s.checkError(err)
	s.writeFile(filepath.Base(path), strings.NewReplacer(oldAndNewTexts...).Replace(string(text)))
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "promtool")
	s := &shell{T: t, directory: "."}
	s.runCommand("promtool check config ../../../deploy/prometheus.yml")
	s.runCommand("promtool test rules testdata/alerts_test.yml testdata/auditor_alerts_test.yml testdata/payout_alerts_test.yml")
}

func TestQuorumAlertIsDeliveredWhenFourOperatorsStop(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "prometheus", "promtool", "prometheus-alertmanager")
	n := startNetwork(t)
	var targets []string
	for index := 1; index <= 9; index++ {
		targets = append(targets, n.getAddress(adminOffset+index))
	}
	n.installFile("deploy/alerts.yml")
	n.installFile("deploy/prometheus.yml", "15s", "2s", "127.0.0.1:9093", n.getAddress(spareOffset+1), "127.0.0.1:17200", strings.Join(targets, `", "`))
	getDeliveries := n.startAlertmanager(n.getAddress(spareOffset + 1))
	n.startCommand("prometheus.log", "prometheus --config.file=prometheus.yml --storage.tsdb.path=tsdb --web.listen-address=%s", n.getAddress(spareOffset))
	waitForCount := func(expectedCount int, series string) {
		t.Helper()
		n.waitForSeriesCount(n.getAddress(spareOffset), expectedCount, series)
	}
	n.submitPayload()
	waitForCount(1, `sum(petrel_submissions_total{result="receipt"}) > 0`)
	waitForCount(9, "petrel_disk_remaining_seconds > 0 and petrel_quorum_margin == 4")
	waitForCount(0, `ALERTS{alertname=~"PetrelQuorum.*"}`)

	for index := 6; index <= 9; index++ {
		n.stopOperator(index)
	}
	n.requireReceipts()
	n.submitPayload()
	waitForCount(5, `ALERTS{alertname="PetrelQuorumAtRisk", alertstate="firing"}`)
	waitForCount(5, `ALERTS{alertname="PetrelShufflesNearMinimum", alertstate="firing"}`)
	waitForCount(4, `ALERTS{alertname="PetrelOperatorDown"}`)
	n.waitForOutput("5 of 9 operators are ready, and a quorum is 5: 0 more may fail", "petrel status")
	n.checkMetricNames("alerts.yml", "monitoring.md", fetchText("http://"+targets[0]+"/metrics"))
	n.checkDashboard("http://"+n.getAddress(spareOffset), targets[0])
	n.waitForText("PetrelQuorumAtRisk firing", getDeliveries)
	n.checkError(n.StartOperator(9))
	waitForCount(0, `ALERTS{alertname=~"PetrelQuorum.*"}`)
	n.waitForText("PetrelQuorumAtRisk resolved", getDeliveries)
}

// checkMetricNames holds the installed alert rules and a page in docs/ against one scrape of each process.
func (s *shell) checkMetricNames(rulesName, manualName string, responses ...string) {
	for _, response := range responses {
		lint := s.newCommand("promtool check metrics")
		lint.Stdin = strings.NewReader(strings.TrimPrefix(response, "200 OK\n"))
		if output, err := lint.CombinedOutput(); err != nil {
			s.Errorf("promtool check metrics: %v\n%s", err, output)
		}
	}
	s.installFile("docs/" + manualName)
	rules, manual, response := s.readFile("%s", rulesName), s.readFile("%s", manualName), strings.Join(responses, "")
	for _, name := range regexp.MustCompile(`petrel_\w+`).FindAllString(rules+manual, -1) {
		if !strings.Contains(response, "# TYPE "+name+" ") && !strings.HasPrefix(name, "petrel_tls_") {
			s.Errorf("no process exports the metric %s", name)
		}
	}
	for _, match := range regexp.MustCompile(`(?:# TYPE|alert:) ([Pp]etrel\w+)`).FindAllStringSubmatch(response+rules, -1) {
		if !strings.Contains(manual, "`"+match[1]+"`") {
			s.Errorf("docs/%s does not describe %s", manualName, match[1])
		}
	}
}

func TestNginxServesAMirrorThatVerifies(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	n := startNetworkOfSize(t, 3)
	n.runCommand("petrel mirror --out mirror --to 1")
	_, round := n.submitPayload()
	n.runCommand("petrel mirror --out mirror --to %d", round)
	n.checkError(n.Close())

	n.installFile("deploy/nginx-mirror.conf", "8088", n.getAddress(spareOffset), "/srv/petrel-mirror", "mirror")
	n.startNginx("include nginx-mirror.conf;")
	mirrorURL := "http://" + n.getAddress(spareOffset)
	n.waitForText(n.Network.ID.String(), func() string { return fetchText(mirrorURL+"/network.json") + n.readFile("nginx.log") })
	n.waitForText("404", func() string { return fetchText(mirrorURL + "/.lock") })
	n.expectOutput(0, "Receipts honoured: 1 of 1", "petrel verify --mirror %s --from 1 --receipts receipts.jsonl", mirrorURL)
	n.expectOutput(0, "1 inputs", "petrel verify --transcript %s/rounds/%d/", mirrorURL, round)
	n.expectOutput(1, "404", "petrel verify --mirror %s --round %d", mirrorURL, round+1)

	for path, expected := range map[string]string{"/rounds/1/manifest.json": "no-cache", "/rounds/1/absent": "no-store"} {
		if response, err := http.Head(mirrorURL + path); err != nil || response.Header.Get("Cache-Control") != expected {
			t.Errorf("%s: response %v and error %v, expected Cache-Control %s", path, response, err, expected)
		}
	}

	name := fmt.Sprintf("mirror/rounds/%d/%s", round, protocol.OutputsFile)
	n.writeFile(name, strings.Repeat("0", len(n.readFile("%s", name))))
	n.expectOutput(1, "missing or damaged file: outputs.bin has content hash", "petrel verify --mirror %s --round %d", mirrorURL, round)
}

func TestShellCompletionListsCommandsAndFlags(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	for _, name := range []string{"bash", "zsh", "fish"} {
		s.expectOutput(0, "__complete", "petrel completion %s", name)
	}
	s.expectOutput(0, "approve\t", "petrel __complete operator a")
	s.expectOutput(0, "--restored\t", "petrel __complete operator run --r")
}
