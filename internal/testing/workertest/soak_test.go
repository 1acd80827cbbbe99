package workertest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

var (
	soakDuration = flag.Duration("soak-duration", 0, "how long TestRandomFaultsBreakNoPromise runs; 0 skips it")
	soakSeed     = flag.Uint64("soak-seed", 1, "selects its faults")
)

const (
	// soakRetention keeps the transcripts within the small disks.
	soakRetention = 5 * time.Minute
	// largeLabelSize gives a round two ranges, even if a fifth of the label arrives after the cutoff.
	largeLabelSize = 2 * partition.MinRangeRowCount * 5 / 4
)

// survivors are never damaged, so that they show whether memory stays level through many layouts.
var survivors = []localcluster.ProcessID{{Operator: 1}, {Operator: 1, Worker: 1}}

// activeFault is a fault of one operator, which counts until that is ready again.
type activeFault struct {
	operator           int
	repair             func() // Nil once called.
	startTime, endTime time.Time
	losesData          bool
}

// soak injects faults at up to two of five operators at a time. At most one of them loses data.
type soak struct {
	*clustertest.Cluster
	random   *rand.Rand
	victims  []*victim
	active   []*activeFault
	schedule *os.File
}

func (s *soak) injectFault() {
	v := s.victims[s.random.IntN(len(s.victims))]
	if slices.ContainsFunc(s.active, func(f *activeFault) bool { return f.operator == v.id.Operator }) {
		return
	}
	names := []string{"kill", "pause"}
	if v.id.Worker > 0 {
		names = append(names, "cut")
	}
	if v.hasSmallDisk {
		names = append(names, "full disk")
	}
	harmlessCount := len(names)
	if !slices.ContainsFunc(s.active, func(f *activeFault) bool { return f.losesData }) {
		names = append(names, "power loss", "empty disk", "old disk")
	}
	index, duration := s.random.IntN(len(names)), time.Duration(s.random.Int64N(int64(20*time.Second)))
	s.T.Logf("%s: %s of %s, for %.1f s", time.Now().UTC().Format(time.TimeOnly), names[index], v.id, duration.Seconds())
	f := &activeFault{operator: v.id.Operator, startTime: time.Now(), losesData: index >= harmlessCount}
	f.repair, f.endTime = faults[names[index]](v), f.startTime.Add(duration)
	s.active = append(s.active, f)
}

// endFaults repairs the faults that are due, and records those whose operator has recovered.
func (s *soak) endFaults() {
	s.active = slices.DeleteFunc(s.active, func(f *activeFault) bool {
		if time.Now().Before(f.endTime) {
			return false
		} else if f.repair != nil {
			f.repair()
			f.repair = nil
		}
		if err := checkWholePool(s.Cluster, f.operator); err != nil {
			if time.Since(f.endTime) > 2*clustertest.Timeout {
				s.T.Fatalf("operator %d has not recovered: %v", f.operator, err)
			}
			return false
		}
		s.recordFault(f.operator, f.startTime)
		return true
	})
}

// recordFault tells the checker that operator had a fault from startTime until now.
func (s *soak) recordFault(operator int, startTime time.Time) {
	fmt.Fprintln(s.schedule, operator, startTime.Unix(), time.Now().Unix()+1)
}

// saveProfiles logs the memory of the survivors, and writes their profiles and metrics to the artifact directory.
func (s *soak) saveProfiles(minute int) {
	pages := map[string]string{"heap.pprof": "/debug/pprof/heap", "goroutine.pprof": "/debug/pprof/goroutine", "metrics.txt": "/metrics"}
	for _, id := range survivors {
		s.T.Logf("minute %d: %s has %d KiB", minute, id, measureResidentKiB(s.Cluster, id))
		for name, path := range pages {
			outputPath := filepath.Join(s.T.ArtifactDir(), fmt.Sprintf("%s-%03d-%s", id, minute, name))
			s.RequireSuccess(os.WriteFile(outputPath, fetchAdminPage(s.Cluster, id, path), 0o644))
		}
	}
}

func measureResidentKiB(c *clustertest.Cluster, id localcluster.ProcessID) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.FindProcess(id).GetPID()))
	c.RequireSuccess(err)
	size, _ := strconv.Atoi(string(regexp.MustCompile(`RssAnon:\s*(\d+)`).FindSubmatch(status)[1]))
	return size
}

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	if *soakDuration == 0 {
		t.Skip("needs -soak-duration")
	}
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MaxMessageDelay, parameters.MinRoundSize = 20*time.Second, time.Second, 20
	s := &soak{Cluster: clustertest.NewCluster(t, 5, parameters, 3, 2, 2, 1, 0), random: rand.New(rand.NewPCG(*soakSeed, 0))}
	for _, id := range s.ListProcesses() {
		if !slices.Contains(survivors, id) {
			s.victims = append(s.victims, newVictim(s.Cluster, id))
		}
		if id.Worker == 0 {
			s.EditConfig(s.GetDirectory(id), func(config *operatordir.Config) {
				config.Retention.Duration, config.ShouldPruneLastCopy = soakRetention, true
			})
		} else if id.Worker == 2 {
			s.victims[len(s.victims)-1].useSmallDisk(1024)
		}
	}
	startProcesses(s.Cluster)
	for _, v := range s.victims {
		v.takeSnapshot()
	}

	var err error
	s.schedule, err = os.Create(filepath.Join(t.ArtifactDir(), "faults.txt"))
	s.RequireSuccess(err)
	defer s.schedule.Close()
	checkerPath, roundCount := filepath.Join(t.TempDir(), "promisecheck"), int(*soakDuration/parameters.RoundDuration)
	runProgram(t, 0, "go", "build", "-o", checkerPath, "petrel.example/petrel/tools/promisecheck")
	// The commands that the checker starts read their standard input, so they must not inherit that variable.
	checker := clustertest.StartProcess(t, exec.Command("env", "-u", "PETREL_EXIT_WITH_PARENT", checkerPath,
		"-petrel", clustertest.GetExecutable(t), "-network", s.GetNetworkPath(), "-issuer-key", s.GetIssuerKeyPath(),
		"-entries", filepath.Join(s.Directory, localcluster.EntriesName), "-faults", s.schedule.Name(),
		"-log", filepath.Join(t.ArtifactDir(), "requests.log.gz"), "-rounds", fmt.Sprint(roundCount),
		"-submissions", fmt.Sprint("600,1500,300,2,800,", largeLabelSize, ",600,1500,300,2,800"),
		"-rate", "150", "-max-burst", "19s", "-verify-every", "5",
	), filepath.Join(t.ArtifactDir(), "promisecheck.log"))

	var peaks [4][2]int // For each quarter of the run, and each of survivors.
	profileCount := 0
	for startTime := time.Now(); time.Since(startTime) < *soakDuration || len(s.active) > 0; time.Sleep(200 * time.Millisecond) {
		if checker.HasExited() {
			break
		}
		s.endFaults()
		quarter := int(4 * time.Since(startTime) / *soakDuration)
		if quarter >= len(peaks) {
			continue
		}
		for index, id := range survivors {
			peaks[quarter][index] = max(peaks[quarter][index], measureResidentKiB(s.Cluster, id))
		}
		if minute := int(time.Since(startTime).Minutes()); minute >= profileCount {
			s.saveProfiles(minute)
			profileCount = minute + 1
		}
		if draw := s.random.IntN(600); draw < 12 && len(s.active) < 2 {
			s.injectFault()
		} else if draw == 12 && len(s.active) == 0 {
			v, pauseTime := s.victims[s.random.IntN(len(s.victims))], time.Now()
			v.takeSnapshot()
			s.recordFault(v.id.Operator, pauseTime)
		}
	}
	for index, id := range survivors {
		t.Logf("%s peaked at %d, %d, %d and %d KiB", id, peaks[0][index], peaks[1][index], peaks[2][index], peaks[3][index])
		if peaks[3][index] > max(peaks[0][index], peaks[1][index])*5/4 {
			t.Error("the last quarter exceeds the first half by over 25%")
		}
	}
	if err := checker.Wait(t.Context()); err != nil {
		t.Errorf("promisecheck has failed:\n%s", checker.ReadLog())
	}
}
