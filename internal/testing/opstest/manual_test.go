package opstest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// getManualBlock returns the shell block with the given index in a section of
// docs/operations.md, with replacements.
func (s *shell) getManualBlock(heading string, index int, oldAndNewTexts ...string) string {
	s.Helper()
	manual, err := os.ReadFile("../../../docs/operations.md")
	s.checkError(err)
	_, section, _ := strings.Cut(string(manual), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := shellBlockPattern.FindAllStringSubmatch(section, -1)
	if index >= len(blocks) {
		s.Fatalf("section %q has %d shell blocks, expected more than %d", heading, len(blocks), index)
	}
	return strings.NewReplacer(oldAndNewTexts...).Replace(blocks[index][1])
}

// TestManualWorksAsWritten runs the manual's own commands, with local paths, hosts
// and ports and with short rounds. Operator 1 serves HTTP, operator 2 serves HTTPS,
// and operator 3 is behind the shipped proxy configuration.
func TestManualWorksAsWritten(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "nginx")
	if runtime.GOOS != "linux" {
		t.Skip("the manual is for Linux")
	}
	n := newNetwork(t)
	n.writeCertificate()
	n.environment = append(n.environment, "SSL_CERT_FILE=certificate.pem", "PATH="+filepath.Dir(clustertest.GetExecutable(t))+":"+os.Getenv("PATH"))
	getBlock := func(operator int, heading string, index int, oldAndNewTexts ...string) string {
		return n.getManualBlock(heading, index, append(oldAndNewTexts,
			"/var/lib/petrel/main", fmt.Sprint("operator-", operator),
			"--name alpha", fmt.Sprintf("--name operator-%d --admin-listen %s", operator, n.getAddress(adminOffset+operator)),
			"alpha.example:7200", n.getAddress(peerOffset+operator),
			"alpha.example:7100", n.getAddress(apiOffset+operator),
			"alpha.example", n.getAddress(apiOffset+operator),
			"petrel operator run", "exec petrel operator run")...)
	}
	runBlock := func(operator int, heading string, index int, oldAndNewTexts ...string) string {
		t.Helper()
		return n.runCommand("sh -ec %s", getBlock(operator, heading, index, oldAndNewTexts...))
	}

	runBlock(1, "Ceremony", 0)
	runBlock(2, "HTTPS", 0)
	runBlock(3, "Reverse proxy", 0, "--api-url", "--api-listen "+n.getAddress(spareOffset)+" --api-url")
	n.runCommand("sh -ec %s", `mkdir acme operators; cp key.pem acme; cp certificate.pem operator-2/fullchain.pem; ln -s ../acme/key.pem operator-2/privkey.pem
		for i in 1 2 3; do cp operator-$i/operator.json operators/$i.json; done; rm issuer.key`)
	n.startAPIProxy(n.getAddress(apiOffset+3), n.getAddress(spareOffset), "")
	runBlock(0, "Ceremony", 2, "PUBLIC_KEY", runBlock(0, "Ceremony", 1)+" --round-duration 6s")
	fingerprint := strings.Fields(runBlock(0, "Ceremony", 3))[1]
	var processes []*clustertest.Process
	for operator := 1; operator <= 3; operator++ {
		processes = append(processes, n.startCommand("dkg.log", "sh -ec %s", "exec "+getBlock(operator, "Ceremony", 4, "FINGERPRINT", fingerprint)))
	}
	for offset, process := range processes {
		n.checkError(process.Wait(t.Context()))
		processes[offset] = n.startCommand("operators.log", "sh -ec %s", getBlock(offset+1, "Ceremony", 5))
	}
	// Only a timeout can come from a busy machine.
	for line := range strings.Lines(n.readFile("dkg.log")) {
		if strings.Contains(line, "Warning") && !strings.Contains(line, "deadline exceeded") {
			t.Error(line)
		}
	}
	n.writeFile("network.json", n.readFile("operator-1/network.json"))
	n.waitForOutput("3 of 3 operators are ready", "petrel status")
	runBlock(0, "Ceremony", 6)

	for operator := 2; operator <= 3; operator++ {
		runBlock(operator, "Backup", 0)
		n.checkError(processes[operator-1].Stop())
		n.runCommand("rm -rf acme operator-%d", operator)
		processes[operator-1] = n.startCommand("operators.log", "sh -ec %s", getBlock(operator, "Restore", 0))
		n.waitForOutput("3 of 3 operators are ready", "petrel status")
		n.waitForOutput("Receipts honoured", "petrel verify --from 1 --operator %d --receipts receipts.jsonl", operator)
	}
	if names := n.runCommand("tar -tzf petrel-backup.tar.gz"); strings.Contains(names, "data") {
		t.Errorf("the backup holds the data directory:\n%s", names)
	}

	n.checkError(processes[1].Stop())
	t.Run("port 443", func(t *testing.T) {
		if exec.Command("unshare", "--net", "true").Run() != nil {
			t.Skip("needs the privilege to create a network namespace")
		}
		n.editConfig(2, n.getAddress(apiOffset+2), ":443", "127.0.0.1", "")
		s := &shell{t, n.directory, n.environment}
		s.runCommand("sh -ec %s", `chmod 755 . ..; cp "$(command -v petrel)" .; chown -R nobody operator-2`)
		operatorShell := strings.TrimSpace(s.getManualBlock("Install", 2, "cd /var/lib/petrel &&", "exec", "--reuid petrel", "--reuid nobody", "--regid petrel", "--regid 65534"))
		const start = ` -c 'exec ./petrel operator run --dir operator-2'`
		s.expectOutput(1, "needs CAP_NET_BIND_SERVICE", "unshare --net sh -ec %s", strings.ReplaceAll(operatorShell, "+net", "-net")+start)
		s.startCommand("privileged.log", "unshare --net sh -ec %s", operatorShell+start)
		s.waitForFileText(":443 https=true", "privileged.log")
	})
}
