package opstest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestReleaseIsSignedAndItsImageRunsWithoutRoot(t *testing.T) {
	t.Parallel()
	if testing.Short() || runtime.GOOS != "linux" {
		t.Skip("builds and runs a Linux release")
	}
	requirePrograms(t, "ssh-keygen", "skopeo", "umoci", "docker-compose")
	s := newShell(t)
	script, err := filepath.Abs("../../../scripts/release")
	s.checkError(err)
	s.runCommand("ssh-keygen -q -t ed25519 -N %s -f release-key", "")
	s.environment = append(s.environment, "VERSION=9.9.9", "PETREL_VERSION=9.9.9", "DIST="+s.directory, "SIGNING_KEY="+s.getPath("release-key"))
	s.runCommand("%s linux/%s", script, runtime.GOARCH)
	image := "petrel-9.9.9-linux-" + runtime.GOARCH + ".oci.tar"
	s.expectOutput(0, image+": OK", "sh -ec %s", s.getManualBlock("Install", 0))
	npmPackage := "petrel-verifier-linux-" + strings.Replace(runtime.GOARCH, "amd64", "x64", 1) + "-9.9.9.tgz"
	s.expectOutput(0, npmPackage+": OK", "sha256sum --check SHA256SUMS")
	s.writeFile("SHA256SUMS", s.readFile("SHA256SUMS")+"\n")
	s.expectOutput(255, "incorrect signature", "sh -ec %s", s.getManualBlock("Install", 0))

	const name = "localhost/petrel:9.9.9"
	s.installFile("deploy/compose.yaml")
	s.expectOutput(0, "image: "+name, "docker-compose --file compose.yaml config")
	s.runCommand("skopeo --insecure-policy copy docker-archive:%s:%s dir:docker-copy", image, name)
	s.runCommand("skopeo --insecure-policy copy oci-archive:%s:%s oci:layout:petrel", image, name)
	if os.Geteuid() != 0 {
		t.Skip("unpacking and running the image needs root")
	}
	s.runCommand("umoci unpack --image layout:petrel bundle")
	var bundle struct {
		Process struct {
			User struct{ UID, GID int }
			Args []string
			Cwd  string
		}
	}
	s.checkError(json.Unmarshal([]byte(s.readFile("bundle/config.json")), &bundle))
	process := bundle.Process
	if process.User.UID == 0 || process.User.GID == 0 {
		t.Errorf("the image runs as %+v", process.User)
	}
	run := fmt.Sprintf("chroot --userspec %d:%d bundle/rootfs %s ", process.User.UID, process.User.GID, strings.Join(process.Args, " "))
	s.expectOutput(0, "9.9.9", run+"version")
	s.runCommand(run+"operator init --dir %s/main --name alpha --api-url https://alpha.example --peer-address alpha.example:7200", process.Cwd)
	s.expectOutput(1, "permission denied", run+"issuer keygen --out /usr/local/bin/issuer.key")
}
