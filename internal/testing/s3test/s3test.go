// Package s3test starts a private SeaweedFS server on loopback for a test, and proxies that add faults to it.
package s3test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/tool/localcluster"
)

const (
	// Bucket exists on every server. Anybody may read its objects, at Endpoint.URL/Bucket/KEY.
	Bucket   = "petrel"
	Location = "s3://" + Bucket

	accessKeyID  = "petrel-test"
	secretKey    = "petrel-test-secret"
	region       = "us-east-1"
	startTimeout = time.Minute

	identities = `{"identities": [
		{"name": "test", "credentials": [{"accessKey": "` + accessKeyID + `", "secretKey": "` + secretKey + `"}],
			"actions": ["Admin", "Read", "List", "Write"]},
		{"name": "anonymous", "actions": ["Read:` + Bucket + `"]}]}`
)

// Endpoint is the loopback address of a server or of a proxy.
type Endpoint struct{ URL string }

// GetEnvironment returns every variable that objectstore reads, as NAME=VALUE, so that none is inherited.
func (e Endpoint) GetEnvironment() []string {
	return []string{
		"AWS_ENDPOINT_URL=" + e.URL, "AWS_ENDPOINT_URL_S3=", "AWS_REGION=" + region, "AWS_DEFAULT_REGION=",
		"AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=",
	}
}

// GetVariables returns GetEnvironment by name.
func (e Endpoint) GetVariables() map[string]string {
	variables := map[string]string{}
	for _, variable := range e.GetEnvironment() {
		name, value, _ := strings.Cut(variable, "=")
		variables[name] = value
	}
	return variables
}

// Getenv is os.Getenv for GetEnvironment.
func (e Endpoint) Getenv(name string) string { return e.GetVariables()[name] }

// OpenStore returns the store at location, which starts with s3://.
func (e Endpoint) OpenStore(t testing.TB, location string) objectstore.Store {
	t.Helper()
	store, err := objectstore.Open(location, e.Getenv)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// Start returns a server that stops when the test ends. Without SeaweedFS the test is skipped, except in CI.
func Start(t testing.TB) Endpoint {
	t.Helper()
	executable, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("install SeaweedFS (weed) to run this test")
	} else if err != nil {
		t.Fatal(err)
	}
	basePort, reservation, err := localcluster.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	directory := t.TempDir()
	identitiesPath := filepath.Join(directory, "s3.json")
	if err := os.WriteFile(identitiesPath, []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), executable, "-logtostderr", "server", "-dir=.", "-s3",
		"-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-s3.config="+identitiesPath, "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
		"-master.raftHashicorp", "-master.electionTimeout=200ms", "-master.heartbeatInterval=100ms",
		"-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=100MiB")
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		port := basePort + 1 + 2*i
		command.Args = append(command.Args,
			fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
		t.Cleanup(func() { os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port+1)) }) // No flag moves it.
	}
	var log bytes.Buffer
	command.Dir, command.Env = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}
	command.Stdout, command.Stderr = &log, &log
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { command.Wait() })
	endpoint := Endpoint{fmt.Sprintf("http://127.0.0.1:%d", basePort+1)}
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(50 * time.Millisecond) {
		err := endpoint.createBucket(t)
		if err == nil {
			return endpoint
		} else if time.Now().After(deadline) {
			command.Process.Kill()
			command.Wait()
			t.Fatalf("SeaweedFS stores no object after %v: %v\n%s", startTimeout, err, &log)
		}
	}
}

// createBucket returns nil once Bucket exists and accepts objects.
func (e Endpoint) createBucket(t testing.TB) error {
	client, err := minio.New(strings.TrimPrefix(e.URL, "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(accessKeyID, secretKey, ""), Region: region, MaxRetries: 1,
	})
	if err != nil {
		return err
	}
	client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}) // The upload below reports a failure.
	store, content := e.OpenStore(t, Location), io.NewSectionReader(strings.NewReader("probe"), 0, 5)
	if err := store.Put(t.Context(), "probe", content, objectstore.Headers{}); err != nil {
		return err
	}
	return store.Delete(t.Context(), "probe")
}
