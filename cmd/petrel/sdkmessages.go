package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"

	"github.com/spf13/cobra"
)

// The hidden commands exchange messages with sdk/typescript/src/node/native-process.ts. Each has
// the sizes of a JSON text and of binary data, in four big-endian bytes each, and then both.
const sdkMessageVersion, maxSDKRequestSize = 1, 64 << 20

// newSDKServerCommand returns a hidden command that calls answerRequest until its input ends.
func newSDKServerCommand(name, summary string, answerRequest func(context.Context, io.Reader, io.Writer) error) *cobra.Command {
	return &cobra.Command{
		Use:    name,
		Short:  summary,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for err == nil {
				err = answerRequest(command.Context(), command.InOrStdin(), command.OutOrStdout())
			}
			if err == io.EOF {
				return nil
			}
			return err
		},
	}
}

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
