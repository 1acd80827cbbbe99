package field

import (
	"cmp"
	"os"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/field/fieldtest"
)

func TestSlowerKernels(t *testing.T) { fieldtest.RerunWithSlowerKernels(t, ListKernelNames()) }

func TestActiveKernel(t *testing.T) {
	expected := cmp.Or(os.Getenv("PETREL_EXPECTED_KERNEL"), os.Getenv("PETREL_KERNEL"), ListKernelNames()[0])
	if err := CheckKernelSetting(); err != nil || GetKernelName() != expected {
		t.Fatalf("kernel is %s with error %v, expected %s", GetKernelName(), err, expected)
	}
}

func TestKernelSelection(t *testing.T) {
	avx512 := platform{hasAVX512: true, hasAVX2AndFMA: true, hasVectorKernels: true}
	avx2 := platform{hasAVX2AndFMA: true, hasVectorKernels: true}
	for _, test := range []struct {
		platform               platform
		setting                string
		expected               kernel
		errorText, warningText string
	}{
		{avx512, "", kernelAVX512, "", ""},
		{avx512, "avx512", kernelAVX512, "", ""},
		{avx512, " AVX2\r", kernelAVX2, "", "avx512 kernel: unset PETREL_KERNEL"},
		{avx512, "avx", kernelAVX512, "CPU: avx512, avx2, portable", ""},
		{avx2, "", kernelAVX2, "", ""},
		{avx2, "avx512", kernelAVX2, "CPU: avx2, portable", ""},
		{avx2, "portable", kernelPortable, "", "avx2 kernel: unset PETREL_KERNEL"},
		{platform{hasVectorKernels: true}, "avx2", kernelPortable, "CPU: portable", ""},
		{platform{hasAVX512: true, hasAVX2AndFMA: true}, "", kernelPortable, "", "avx512 kernel: use a release archive"},
		{platform{hasAVX2AndFMA: true}, "avx2", kernelPortable, "CPU: portable", "avx2 kernel: use a release archive"},
		{platform{}, "", kernelPortable, "", ""},
	} {
		actual, err := test.platform.selectKernel(test.setting)
		warning := test.platform.getWarning(actual)
		if actual != test.expected || (err == nil) != (test.errorText == "") || err != nil && !strings.Contains(err.Error(), test.errorText) ||
			(warning == "") != (test.warningText == "") || !strings.Contains(warning, test.warningText) {
			t.Errorf("%+v: kernel is %s, error is %v, warning is %q", test, actual, err, warning)
		}
	}
}
