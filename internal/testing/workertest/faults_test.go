package workertest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

func editWorkerConfig(c *clustertest.Cluster, id localcluster.ProcessID, edit func(*operatordir.WorkerConfig)) {
	directory, err := operatordir.OpenWorker(c.GetDirectory(id))
	c.RequireSuccess(err)
	edit(&directory.Config)
	text, err := toml.Marshal(directory.Config)
	c.RequireSuccess(err)
	c.RequireSuccess(os.WriteFile(directory.GetPath(operatordir.WorkerConfigName), text, 0o644))
}

// victim is a worker or a coordinator that a test can damage.
type victim struct {
	*clustertest.Cluster
	id localcluster.ProcessID
	// isCut holds back the bytes between a worker and its coordinator. Peers and clients still reach the worker.
	isCut        atomic.Bool
	hasSmallDisk bool
	snapshotPath string
}

// newVictim must be called before the process starts.
func newVictim(c *clustertest.Cluster, id localcluster.ProcessID) *victim {
	v := &victim{Cluster: c, id: id, snapshotPath: filepath.Join(c.T.TempDir(), "snapshot")}
	if id.Worker > 0 {
		editWorkerConfig(c, id, func(config *operatordir.WorkerConfig) {
			config.Coordinator = startRelay(c, config.Coordinator, relayPath{observer: v}, relayPath{observer: v})
		})
	}
	return v
}

// Write blocks while the victim is cut off.
func (v *victim) Write(data []byte) (int, error) {
	for v.isCut.Load() && v.T.Context().Err() == nil {
		time.Sleep(clustertest.PollInterval)
	}
	return len(data), nil
}

// getDataPath ends with a separator, so that it follows the link of useSmallDisk.
func (v *victim) getDataPath() string {
	return filepath.Join(v.GetDirectory(v.id), operatordir.DataName) + string(filepath.Separator)
}

// useSmallDisk puts the data of a worker on a file system of its own, which outlasts its restarts.
func (v *victim) useSmallDisk(sizeMiB int) {
	const script = `mount -t tmpfs -o "size=$1" tmpfs "$0" && echo mounted && exec cat`
	mountPath, logPath := v.T.TempDir(), filepath.Join(v.T.TempDir(), "mount.log")
	if output, err := exec.Command("unshare", "--map-root-user", "--mount", "true").CombinedOutput(); err != nil {
		v.T.Skipf("needs Linux user and mount namespaces: %v: %s", err, output)
	}
	command := exec.Command("unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPath, fmt.Sprint(sizeMiB, "m"))
	owner := clustertest.StartProcess(v.T, command, logPath)
	owner.WaitForOutput("mounted")
	path := filepath.Clean(v.getDataPath())
	v.RequireSuccess(os.RemoveAll(path))
	v.RequireSuccess(os.Symlink(fmt.Sprintf("/proc/%d/root%s", owner.GetPID(), mountPath), path))
	v.hasSmallDisk = true
}

// startProcess does nothing if the process is running.
func (v *victim) startProcess() {
	if !v.FindProcess(v.id).HasExited() {
		return
	} else if v.id.Worker > 0 {
		v.StartWorkers(v.id)
	} else {
		v.RequireSuccess(v.StartCommand(v.id.Operator, v.NewCommand(v.id.Operator)))
	}
}

// takeSnapshot copies the data as it is at one instant.
func (v *victim) takeSnapshot() {
	v.RequireSuccess(os.RemoveAll(v.snapshotPath))
	v.RequireSuccess(v.FindProcess(v.id).Pause())
	defer v.FindProcess(v.id).Resume()
	// The signal is asynchronous, so a file can vanish during the first attempt.
	v.WaitUntil(func() error { return exec.Command("cp", "-a", v.getDataPath()+".", v.snapshotPath).Run() })
}

func (v *victim) deleteData() {
	entries, err := os.ReadDir(v.getDataPath())
	v.RequireSuccess(err)
	for _, entry := range entries {
		v.RequireSuccess(os.RemoveAll(v.getDataPath() + entry.Name()))
	}
}

func (v *victim) loseUnsyncedWrites() {
	err := filepath.WalkDir(v.getDataPath(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return zeroUnsyncedPages(path)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		v.T.Skipf("cannot find unsynced pages: %v", err)
	}
	v.RequireSuccess(err)
}

// fault damages a victim, and returns the function that ends the fault.
type fault func(*victim) (repair func())

var faults = map[string]fault{
	"kill": killProcess, "pause": pauseProcess, "cut": cutLink,
	"power loss": cutPower, "empty disk": emptyDisk, "old disk": restoreSnapshot, "full disk": fillDisk,
}

func killProcess(v *victim) func() {
	v.FindProcess(v.id).Kill()
	return v.startProcess
}

func pauseProcess(v *victim) func() {
	v.RequireSuccess(v.FindProcess(v.id).Pause())
	return func() { v.RequireSuccess(v.FindProcess(v.id).Resume()) }
}

func cutLink(v *victim) func() {
	v.isCut.Store(true)
	return func() { v.isCut.Store(false) }
}

// The next three faults restart the process at once, so that it returns during the round.

func cutPower(v *victim) func() {
	v.FindProcess(v.id).Kill()
	v.loseUnsyncedWrites()
	v.startProcess()
	return func() {}
}

func emptyDisk(v *victim) func() {
	v.FindProcess(v.id).Kill()
	v.deleteData()
	v.startProcess()
	return func() {}
}

func restoreSnapshot(v *victim) func() {
	v.FindProcess(v.id).Kill()
	v.deleteData()
	runProgram(v.T, 0, "cp", "-a", v.snapshotPath+"/.", v.getDataPath())
	// A later power loss must not take the restored files too.
	runProgram(v.T, 0, "find", v.getDataPath(), "-type", "f", "-exec", "sync", "{}", "+")
	v.startProcess()
	return func() {}
}

// fillDisk needs useSmallDisk. It also takes the space that the process frees later.
func fillDisk(v *victim) func() {
	path := v.getDataPath() + "filler"
	file, err := os.Create(path)
	v.RequireSuccess(err)
	takeSpace := func() {
		freeBytes, _ := store.GetFreeBytes(path)
		block := make([]byte, min(freeBytes, 1<<20))
		for err := error(nil); err == nil && len(block) > 0; {
			_, err = file.Write(block)
		}
	}
	takeSpace()
	isRepaired, isStopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isStopped)
		for ticks := time.Tick(clustertest.PollInterval); ; takeSpace() {
			select {
			case <-ticks:
			case <-isRepaired:
				return
			case <-v.T.Context().Done():
				return
			}
		}
	}()
	return func() {
		close(isRepaired)
		<-isStopped
		v.RequireSuccess(errors.Join(file.Close(), os.Remove(path)))
		// A worker exits if it cannot store a batch, and its service manager starts it again.
		v.FindProcess(v.id).Kill()
		v.startProcess()
	}
}
