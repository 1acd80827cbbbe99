package inputset

import "testing"

func TestFileDamagedBeforeItIsHashedGetsNoManifestEntry(t *testing.T) {
	for name, injectFault := range map[string]func(*checkedWriter){
		"intact":      func(*checkedWriter) {},
		"truncated":   func(w *checkedWriter) { w.file.Truncate(0) },
		"overwritten": func(w *checkedWriter) { w.file.WriteAt([]byte{0}, 1) },
	} {
		_, err := writeFile(t.TempDir(), "inputs.bin", func(w *checkedWriter) error {
			defer injectFault(w)
			_, err := w.Write([]byte("content"))
			return err
		})
		if (err == nil) != (name == "intact") {
			t.Errorf("%s: error %v", name, err)
		}
	}
}
