package audit

import (
	"io"
	"os"

	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/protocol"
)

// ReadHeader returns the verified header in the file at path.
func ReadHeader(network *protocol.Network, path string) (protocol.SignedHeader, error) {
	file, err := os.Open(path)
	if err != nil {
		return protocol.SignedHeader{}, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, protocol.MaxHeaderFileSize+1))
	if err != nil {
		return protocol.SignedHeader{}, err
	}
	return transcript.DecodeHeaderFile(network, path, text)
}
