package field

import (
	"fmt"
	"os"
	"strings"
)

type kernel int

// The kernels, fastest first.
const (
	kernelAVX512 kernel = iota
	kernelAVX2
	kernelPortable
)

func (k kernel) String() string { return [...]string{"avx512", "avx2", "portable"}[k] }

// platform holds the features of a CPU and of a build that decide which kernels can run.
type platform struct{ hasAVX512, hasAVX2AndFMA, hasVectorKernels bool }

var activeKernel, errKernelSetting = currentPlatform.selectKernel(os.Getenv("PETREL_KERNEL"))

// GetKernelName returns the kernel in use: "avx512", "avx2" or "portable".
func GetKernelName() string { return activeKernel.String() }

// ListKernelNames returns the kernels that this binary can run on this CPU, fastest first.
func ListKernelNames() []string { return currentPlatform.listKernelNames() }

// CheckKernelSetting returns an error if PETREL_KERNEL is set but is not one of
// ListKernelNames. The fastest of those is then in use.
func CheckKernelSetting() error { return errKernelSetting }

// GetKernelWarning returns the cause and the remedy if the CPU supports a faster
// kernel than the one in use, and "" otherwise.
func GetKernelWarning() string { return currentPlatform.getWarning(activeKernel) }

func (p platform) listKernels() (kernels []kernel) {
	if p.hasVectorKernels && p.hasAVX512 {
		kernels = append(kernels, kernelAVX512)
	}
	if p.hasVectorKernels && p.hasAVX2AndFMA {
		kernels = append(kernels, kernelAVX2)
	}
	return append(kernels, kernelPortable)
}

func (p platform) listKernelNames() (names []string) {
	for _, k := range p.listKernels() {
		names = append(names, k.String())
	}
	return names
}

// selectKernel returns a usable kernel even with an error.
func (p platform) selectKernel(setting string) (kernel, error) {
	name, kernels := strings.TrimSpace(setting), p.listKernels()
	for _, k := range kernels {
		if name == "" || strings.EqualFold(name, k.String()) {
			return k, nil
		}
	}
	// The message omits setting, which could be a secret assigned to the wrong variable.
	return kernels[0], fmt.Errorf("PETREL_KERNEL must name a kernel that this binary can run on this CPU: %s",
		strings.Join(p.listKernelNames(), ", "))
}

func (p platform) getWarning(active kernel) string {
	remedy := "unset PETREL_KERNEL"
	if !p.hasVectorKernels {
		remedy = `use a release archive, or run "make build" with Go 1.26 or 1.27`
	}
	p.hasVectorKernels = true
	if fastest := p.listKernels()[0]; fastest != active {
		return fmt.Sprintf("the %s kernel is in use, but this CPU supports the faster %s kernel: %s", active, fastest, remedy)
	}
	return ""
}
