package opstest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"
)

// writeCertificate writes a self-signed certificate.pem and key.pem for the loopback hosts.
func (s *shell) writeCertificate() {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv6loopback, net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	s.checkError(err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	s.checkError(err)
	s.writeFile("certificate.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	s.writeFile("key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	s.checkError(os.Chmod(s.getPath("key.pem"), 0o600))
}

func TestHTTPSWithHostNamesAndIPv6(t *testing.T) {
	t.Parallel()
	if listener, err := net.Listen("tcp", "[::1]:0"); err != nil {
		t.Skip("no IPv6 loopback address:", err)
	} else if listener.Close(); runtime.GOOS == "darwin" {
		t.Skip("macOS ignores SSL_CERT_FILE")
	}
	n := newNetwork(t)
	n.writeCertificate()
	for offset, host := range []string{"localhost", "[::1]", "127.0.0.1"} {
		port := n.basePort + offset + 1
		n.addOperator("--api-url https://%s:%d --peer-address %s:%d --tls-certificate ../certificate.pem --tls-key ../key.pem", host, port+apiOffset, host, port+peerOffset)
	}
	n.generateKey("")
	n.editConfig(1, "log_format = 'text'", "log_fromat = 'json'")
	n.expectOutput(2, `unknown key "log_fromat"`, "petrel operator run --dir operator-1")
	n.editConfig(1, "log_fromat", "log_format")
	untrusting := *n.shell
	n.environment = append(n.environment, "SSL_CERT_FILE=certificate.pem")
	n.startOperators()
	untrusting.expectOutput(3, "certificate signed by unknown authority", "petrel status")

	_, round := n.submitPayload()
	for index := 1; index <= 3; index++ {
		n.waitForOutput("Receipts honoured: 1 of 1", "petrel verify --round %d --operator %d --receipts receipts.jsonl", round, index)
	}
	n.waitForMetric(1, "petrel_tls_certificate_expiry_timestamp_seconds ")
	n.stopOperator(1)
	n.waitForFileText(`"msg":"shutting down"`, "logs/operator-1.log")
	for line := range strings.Lines(n.readFile("logs/operator-1.log")) {
		if !json.Valid([]byte(line)) {
			t.Errorf("log line %q is not JSON", line)
		}
	}
}
