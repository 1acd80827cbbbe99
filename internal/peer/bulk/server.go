package bulk

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

const (
	// PathPrefix is where a Store is mounted on the peer listener.
	PathPrefix = "/bulk/"

	piecesPathFormat = PathPrefix + "%d/%x/%d/%s" // Round, hash, size, comma-separated pieces.
	// maxRequestPieceCount makes a response last many round trips.
	maxRequestPieceCount = 96

	warmUpPath       = PathPrefix + "warm-up"
	warmUpChunkCount = 10

	// announcementTimeout bounds the wait for a file that the requester heard of first.
	announcementTimeout = time.Second
	// pieceTimeout bounds the time from the wait for a piece to its last byte.
	pieceTimeout = time.Minute
)

func formatPiecesPath(name Name, pieces []int) string {
	numbers := make([]string, len(pieces))
	for i, piece := range pieces {
		numbers[i] = strconv.Itoa(piece)
	}
	return fmt.Sprintf(piecesPathFormat, name.Round, name.Hash[:], name.Size, strings.Join(numbers, ","))
}

func parsePiecesPath(path string) (name Name, pieces []int, ok bool) {
	var hash []byte
	var numbers string
	if _, err := fmt.Sscanf(path, piecesPathFormat, &name.Round, &hash, &name.Size, &numbers); err != nil || len(hash) != len(name.Hash) {
		return Name{}, nil, false
	}
	name.Hash = protocol.Hash(hash)
	for _, number := range strings.SplitN(numbers, ",", maxRequestPieceCount) {
		piece, err := strconv.ParseUint(number, 10, 31)
		if err != nil {
			return Name{}, nil, false
		}
		pieces = append(pieces, int(piece))
	}
	return name, pieces, path == formatPiecesPath(name, pieces)
}

var zeroChunk [contenthash.ChunkSize]byte

// ServeHTTP sends pieces of a file to a peer, each as soon as this store has it.
func (s *Store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Content-Type", "application/octet-stream")
	if request.URL.Path == warmUpPath {
		for i := 0; i < warmUpChunkCount && sendPiece(response, zeroChunk[:]) == nil; i++ {
		}
		return
	}
	name, pieces, ok := parsePiecesPath(request.URL.Path)
	if !ok {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	announcementCtx, cancel := context.WithTimeout(request.Context(), announcementTimeout)
	defer cancel()
	file, err := s.waitForFile(announcementCtx, name)
	if err != nil || slices.Max(pieces) >= len(file.present) {
		response.WriteHeader(http.StatusNotFound)
		return
	}
	response.Header().Set("Content-Length", strconv.FormatInt(file.sumPieceSizes(pieces), 10))
	buffer := chunkBuffers.Get().(*[contenthash.ChunkSize]byte)
	defer chunkBuffers.Put(buffer)
	for _, piece := range pieces {
		// A short body tells the peer to ask again.
		if data, err := file.readPiece(request.Context(), piece, buffer[:]); err != nil || sendPiece(response, data) != nil {
			return
		}
	}
}

func sendPiece(response http.ResponseWriter, data []byte) error {
	controller := http.NewResponseController(response)
	controller.SetWriteDeadline(time.Now().Add(pieceTimeout))
	if _, err := response.Write(data); err != nil {
		return err
	}
	return controller.Flush()
}
