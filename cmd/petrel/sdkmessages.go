package main

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"
)

// The hidden commands exchange messages with sdk/typescript/src/node/native-process.ts. Each has
// the sizes of a JSON text and of binary data, in four big-endian bytes each, and then both.
const sdkMessageVersion, maxSDKRequestSize = 1, 64 << 20

// readSDKRequest decodes the next message's text into request. At the end of input, the error is io.EOF.
func readSDKRequest(input io.Reader, request any) (data []byte, err error) {
	var sizes [2]uint32
	if err := binary.Read(input, binary.BigEndian, &sizes); err != nil {
		return nil, err
	}
	size := uint64(sizes[0]) + uint64(sizes[1])
	if size > maxSDKRequestSize {
		return nil, newUsageError("the request has %d bytes, expected at most %d", size, maxSDKRequestSize)
	}
	content := make([]byte, size)
	if _, err := io.ReadFull(input, content); err != nil {
		return nil, err
	}
	var envelope struct{ Version int }
	text := content[:sizes[0]]
	if err := json.Unmarshal(text, &envelope); err != nil || envelope.Version != sdkMessageVersion {
		return nil, newUsageError("the request lacks version %d: use the petrel-sdk of this release", sdkMessageVersion)
	}
	return content[sizes[0]:], markUsageError(json.Unmarshal(text, request))
}

func writeSDKMessage(output io.Writer, message any, data []byte) error {
	text, err := json.Marshal(message)
	if err == nil {
		sizes := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(text))), uint32(len(data)))
		_, err = output.Write(slices.Concat(sizes, text, data))
	}
	return err
}
