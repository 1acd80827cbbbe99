package mixer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// This file downloads a file whose signed hash is known. The range in which a chunk starts downloads all of
// that chunk into a private file, verifies it, and only then gives its bytes to the ranges that own them.

// GetChunkHashesName returns the name under which range 0 serves the chunk hashes of the named file.
func GetChunkHashesName(name bulk.Name) bulk.Name {
	name.Key += "-hashes"
	return name
}

// serveChunkHashes stores the chunk hashes of the complete file, until that is detached.
func (t rangeTask) serveChunkHashes(file *workFile, chunkHashes []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.part.Index != 0 || file.isDetached.Load() || file.servedHashes != nil {
		return nil
	}
	name, size := GetChunkHashesName(GetFileName(t.number, file.Name)), int64(len(chunkHashes))
	file.servedHashes = t.Files.OpenInMemory(name, size, extent.NewSet(0, size))
	_, err := file.servedHashes.WriteAt(chunkHashes, 0)
	return err
}

const missingChunksTask task[fileVersion, []int] = "mixer.missing-chunks"

func (t rangeTask) listMissingChunks(_ context.Context, version fileVersion) ([]int, error) {
	return t.openFile(version).ListMissingChunks(), nil
}

// listMissingChunks returns the chunks of which any range lacks a byte, in ascending order.
func listMissingChunks(ctx context.Context, file *poolFile) ([]int, error) {
	byRange, err := missingChunksTask.run(ctx, file.scope, 0, file.fileVersion)
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(byRange...)))), err
}

// fetchVerifiedChunks returns once this range holds all its bytes of file.
func (t rangeTask) fetchVerifiedChunks(
	ctx context.Context, file *workFile, request fetchRequest, download bulk.Request,
) error {
	var chunks []int
	var extents extent.Set
	for _, index := range request.MissingChunks {
		if e := file.LocateChunk(index); file.Extents.Contains(extent.Extent{Start: e.Start, End: e.Start + 1}) {
			chunks, extents = append(chunks, index), extents.Add(e)
		}
	}
	if len(chunks) == 0 {
		return file.WaitForSize(ctx, file.Size)
	}
	unverified := t.Files.CreatePrivateFile(t.number, file.Size, extents)
	defer unverified.Remove()
	tasks, tasksContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return t.Downloader.Download(tasksContext, unverified, download) })
	tasks.Go(func() error {
		chunkHashes, err := t.fetchChunkHashes(tasksContext, file.Size, request.Hash, download)
		if err != nil {
			return err
		}
		reader, buffer := unverified.NewReader(tasksContext), make([]byte, contenthash.ChunkSize)
		for _, index := range chunks {
			e := file.LocateChunk(index)
			data := buffer[:e.GetSize()]
			if _, err := reader.ReadAt(data, e.Start); err != nil {
				return err
			}
			if hash := sha256.Sum256(data); !bytes.Equal(hash[:], chunkHashes[index*sha256.Size:][:sha256.Size]) {
				return rejectSource(download, fmt.Sprintf("chunk %d", index))
			}
			if err := file.distributeBytes(tasksContext, data, e); err != nil {
				return err
			}
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	return file.WaitForSize(ctx, file.Size)
}

// fetchChunkHashes returns the chunk hashes of the file of download, which has size bytes and signedHash.
func (t rangeTask) fetchChunkHashes(
	ctx context.Context, size int64, signedHash protocol.Hash, download bulk.Request,
) ([]byte, error) {
	chunkHashes := make([]byte, contenthash.CountChunks(size)*sha256.Size)
	extents := extent.NewSet(0, int64(len(chunkHashes)))
	received := t.Files.CreatePrivateFile(t.number, extents.GetSize(), extents)
	defer received.Remove()
	err := t.Downloader.Download(ctx, received, bulk.Request{
		Peer: download.Peer, Name: GetChunkHashesName(download.Name), Connections: download.Connections,
		Locate: func(pool.Announcement) []extent.Set { return []extent.Set{extents} },
	})
	if err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(io.NewSectionReader(received.NewReader(ctx), 0, received.Size), chunkHashes); err != nil {
		return nil, err
	}
	if contenthash.CombineChunks(size, chunkHashes) != signedHash {
		return nil, rejectSource(download, "the chunk hashes")
	}
	return chunkHashes, nil
}

func rejectSource(download bulk.Request, part string) error {
	cause := fmt.Sprintf("operator %d sent %s of %s, which the signed hash does not have",
		download.Peer, part, download.Name.Key)
	return &rejection{Cause: cause, Operator: download.Peer, IsSourceFailure: true}
}

type writeRequest struct {
	File   fileVersion
	Offset int64
	Data   []byte
}

const writeTask task[writeRequest, pool.Empty] = "mixer.write"

func (t rangeTask) writeBytes(_ context.Context, request writeRequest) (pool.Empty, error) {
	_, err := t.openFile(request.File).WriteAt(request.Data, request.Offset)
	return pool.Empty{}, err
}

// distributeBytes writes data, which is the bytes of whole, to the ranges that own them.
func (f *workFile) distributeBytes(ctx context.Context, data []byte, whole extent.Extent) (err error) {
	for index, extents := range f.rangeExtents {
		for _, e := range extents.Intersect(extent.Set{whole}) {
			owned := data[e.Start-whole.Start : e.End-whole.Start]
			if index == f.scope.layout.Index {
				_, err = f.WriteAt(owned, e.Start)
			} else {
				_, err = writeTask.runOne(ctx, f.scope, index, 0, writeRequest{f.fileVersion, e.Start, owned})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
