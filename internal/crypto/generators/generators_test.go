package generators

import (
	"encoding/binary"
	"encoding/hex"
	"testing"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

func TestGeneratorsArePinned(t *testing.T) {
	getEncoding := func(index int) string {
		vector, err := GetVector(t.Context(), index+1)
		if err != nil || len(vector) != index+1 {
			t.Fatalf("GetVector returned %d points and error %v, expected %d", len(vector), err, index+1)
		}
		var point group.Matrix
		point.Load(vector[index:], 1)
		return hex.EncodeToString(point.GetPoints()[0].Bytes())
	}
	if encoding := hex.EncodeToString(H.Bytes()); encoding != "2a55d48a070d6b6fefb0e1b172077be2b40b64613607f0bead39f79d54970438" {
		t.Errorf("H is %s", encoding)
	}
	if encoding := getEncoding(0); encoding != "58ae970cc5e7b70b56309c6723b9e60d972eff3e70b29801b7487a9271534d51" {
		t.Errorf("H_0 is %s", encoding)
	}
	for _, index := range []int{1, extensionCount + 2, group.BlockPointCount} {
		expected := batch.HashToPoint(string(binary.BigEndian.AppendUint64([]byte("petrel/v1/generator/row"), uint64(index))))
		if encoding := getEncoding(index); encoding != hex.EncodeToString(expected.Bytes()) {
			t.Errorf("H_%d is %s, expected %x", index, encoding, expected.Bytes())
		}
	}
}
