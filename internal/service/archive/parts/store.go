package parts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/store"
)

// DirectoryName is the entry of a data directory that holds its parts.
const DirectoryName = "parts"

// uploadSuffix marks a part that is still being written.
const uploadSuffix = ".upload"

// Store is the parts in one data directory.
type Store struct{ DataPath string }

const (
	listMethod   pool.Method[uint64, map[string]int64]        = "parts.list"
	roundsMethod pool.Method[pool.Empty, []uint64]            = "parts.rounds"
	readMethod   pool.Method[readRequest, readResult[[]byte]] = "parts.read"
	writeMethod  pool.Method[writeRequest, pool.Empty]        = "parts.write"
	removeMethod pool.Method[removeRequest, pool.Empty]       = "parts.remove"
	spaceMethod  pool.Method[pool.Empty, uint64]              = "parts.space"
)

// Register makes s answer the calls of the coordinator and of other workers in mux.
func (s Store) Register(mux *pool.Mux) {
	listMethod.Handle(mux, s.listParts)
	roundsMethod.Handle(mux, s.listRounds)
	readMethod.Handle(mux, s.readBytes)
	hashMethod.Handle(mux, s.hashFragments)
	writeMethod.Handle(mux, s.writeBytes)
	removeMethod.Handle(mux, s.removeParts)
	spaceMethod.Handle(mux, func(context.Context, pool.Empty) (uint64, error) { return store.GetFreeBytes(s.DataPath) })
}

// RegisterWorker is Register for the worker that has the view layout, which also copies parts from the others.
func (s Store) RegisterWorker(layout *pool.Layout) {
	s.Register(layout.Mux)
	copyMethod.Handle(layout.Mux, func(ctx context.Context, request copyRequest) (pool.Empty, error) {
		return pool.Empty{}, copyPart(ctx, layout.Workers[request.SourceIndex], layout.Mux, request.Part, request.Size)
	})
}

// getPath returns the directory of round if name is empty.
func (s Store) getPath(round uint64, name string) string {
	return filepath.Join(s.DataPath, DirectoryName, strconv.FormatUint(round, 10), name)
}

func (s Store) listRounds(context.Context, pool.Empty) (rounds []uint64, err error) {
	entries, err := os.ReadDir(filepath.Join(s.DataPath, DirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if round, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			rounds = append(rounds, round)
		}
	}
	return rounds, err
}

// listParts returns the size of each part of round.
func (s Store) listParts(_ context.Context, round uint64) (map[string]int64, error) {
	entries, err := os.ReadDir(s.getPath(round, ""))
	if durable.IsLocalFailure(err) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, entry := range entries {
		if info, err := entry.Info(); durable.IsLocalFailure(err) {
			return nil, err
		} else if err == nil {
			sizes[entry.Name()] = info.Size()
		}
	}
	return sizes, nil
}

type partKey struct {
	Round uint64
	Name  string
}

// readResult keeps damage apart from other errors, which lose their type on the network.
type readResult[Value any] struct {
	Value  Value
	Damage string
}

func (r readResult[Value]) getError() error {
	if r.Damage != "" {
		return errors.New(r.Damage)
	}
	return nil
}

func readPart[Value any](
	s Store, key partKey, read func(*os.File,
	) (Value, error)) (result readResult[Value], err error) {
	file, err := os.Open(s.getPath(key.Round, key.Name))
	if err == nil {
		defer file.Close()
		result.Value, err = read(file)
	}
	if err == nil || durable.IsLocalFailure(err) || errors.Is(err, context.Canceled) {
		return result, err
	}
	return readResult[Value]{Damage: fmt.Sprintf("part %s: %v", key.Name, err)}, nil
}

type readRequest struct {
	Part           partKey
	Position, Size int64
}

func (s Store) readBytes(_ context.Context, request readRequest) (readResult[[]byte], error) {
	return readPart(s, request.Part, func(file *os.File) ([]byte, error) {
		data := make([]byte, request.Size)
		_, err := file.ReadAt(data, request.Position)
		return data, err
	})
}

// writeRequest continues an upload. One with position 0 starts it, and the last installs the part.
type writeRequest struct {
	Part     partKey
	Position int64
	Data     []byte
	IsLast   bool
}

func (s Store) writeBytes(_ context.Context, request writeRequest) (_ pool.Empty, err error) {
	path, flags := s.getPath(request.Part.Round, request.Part.Name), os.O_WRONLY
	if request.Position == 0 {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	if err := durable.MakeDirectory(filepath.Dir(path), directoryMode); err != nil {
		return pool.Empty{}, err
	}
	file, err := os.OpenFile(path+uploadSuffix, flags, fileMode)
	if err != nil {
		return pool.Empty{}, err
	}
	// Each write is synced through its own descriptor, which is certain to report a failure.
	_, err = file.WriteAt(request.Data, request.Position)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && request.IsLast {
		err = errors.Join(os.Rename(file.Name(), path), durable.SyncDirectory(filepath.Dir(path)))
	}
	return pool.Empty{}, err
}

type removeRequest struct {
	Round uint64
	Names []string
}

func (s Store) removeParts(_ context.Context, request removeRequest) (pool.Empty, error) {
	return pool.Empty{}, removeEntries(s.getPath(request.Round, ""), request.Names)
}

// removeEntries deletes the named files of directory, and directory if it is then empty.
func removeEntries(directory string, names []string) (err error) {
	for _, name := range names {
		if removeErr := os.Remove(filepath.Join(directory, name)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	os.Remove(directory) // It fails unless directory is empty.
	return err
}
