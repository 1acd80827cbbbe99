package roundrecord

import (
	"bytes"
	"errors"
	"fmt"
)

// minElementSizes has a lower bound in bytes on a valid element of each array in RecordsFile that can be long or frequent.
var minElementSizes = map[string]int{
	"tips": 100, "amendments": 150, "approvals": 150, "signatures": 150, "shares": 150,
	"add_issuers": 66, "revoke_issuers": 66, "addresses": 24, "operators": 150,
}

const (
	// maxOtherElementCount bounds all other arrays together. They have an element for each operator or file.
	maxOtherElementCount = 4096
	// elementSizeSlack covers the amendments in seals, which need not be valid.
	elementSizeSlack = 1 << 20
	maxRecordsDepth  = 32
)

// checkArraySizes refuses, without decoding it, a text of RecordsFile that is not canonical or valid
// and could decode to many times its size. The decoder reports all other faults.
func checkArraySizes(text []byte) error {
	type container struct {
		isArray        bool
		minElementSize int
	}
	var lastString []byte
	containers, minSize, otherCount := []container{{}}, 0, 0
	for offset := 0; offset < len(text) && len(containers) > 0; offset++ {
		switch character := text[offset]; character {
		case '"':
			start := offset + 1
			for offset = start; offset < len(text) && text[offset] != '"'; offset++ {
				if text[offset] == '\\' {
					offset++
				}
			}
			lastString = text[start:min(offset, len(text))]
		case ' ', '\t', '\r', '\n':
			if !bytes.Equal(text[offset:], []byte("\n")) {
				return errors.New("the JSON text is not canonical")
			}
		case '}', ']':
			containers = containers[:len(containers)-1]
		case '{', '[', ',':
			if character != ',' {
				containers = append(containers, container{character == '[', minElementSizes[string(lastString)]})
			}
			if parent := containers[len(containers)-1]; parent.isArray && parent.minElementSize == 0 {
				otherCount++
			} else if parent.isArray {
				minSize += parent.minElementSize
			}
			// An approval counts twice, because it is also part of its amendment.
			if len(containers) > maxRecordsDepth || otherCount > maxOtherElementCount || minSize > 2*offset+elementSizeSlack {
				return fmt.Errorf("too many JSON values for %d bytes", len(text))
			}
		}
	}
	return nil
}
