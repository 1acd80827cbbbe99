package cryptotest

import (
	"bytes"

	"petrel.example/petrel/internal/crypto/elgamal"
)

// ConvertToColumns returns the column-major form of a row-major list.
func ConvertToColumns(list []byte) []byte { return transposePoints(list, elgamal.ColumnCount) }

// ConvertToRows returns the row-major form of a column-major list.
func ConvertToRows(list []byte) []byte { return transposePoints(list, len(list)/elgamal.RowSize) }

func transposePoints(data []byte, lineLength int) []byte {
	transposed := make([]byte, 0, len(data))
	for first := range lineLength {
		for offset := first * elgamal.PointSize; offset < len(data); offset += lineLength * elgamal.PointSize {
			transposed = append(transposed, data[offset:][:elgamal.PointSize]...)
		}
	}
	return transposed
}

// OpenColumns returns a Columns that reads the column-major list in data.
func OpenColumns(data []byte) *elgamal.Columns {
	return elgamal.NewColumns(bytes.NewReader(data), len(data)/elgamal.RowSize, elgamal.ColumnCount)
}
