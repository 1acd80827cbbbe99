package batchstore

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// A segment is the file LABEL-RANDOM with the bodies of one label that one process has appended, so no record
// follows a torn one. A record is a CRC-32C of its other fields, the size of the body, its hash and the body.
const (
	sizeOffset       = 4
	hashOffset       = 8
	recordHeaderSize = hashOffset + len(protocol.Hash{})
	maxBodySize      = protocol.MaxBatchSize * protocol.SubmissionSize
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type segment struct {
	*os.File
	label uint64
	size  int64
}

// location is the position of a record.
type location struct {
	segment *segment
	offset  int64
	size    int
}

func createSegment(directory string, label uint64) (*segment, error) {
	path := filepath.Join(directory, fmt.Sprintf("%d-%s", label, rand.Text()))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(directory); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{File: file, label: label}, nil
}

// parseSegmentName returns the label of the segment with the file name.
func parseSegmentName(name string) (label uint64, isSegment bool) {
	digits, _, _ := strings.Cut(name, "-")
	label, err := strconv.ParseUint(digits, 10, 64)
	return label, err == nil
}

func appendRecord(buffer []byte, body Body) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint32(append(buffer, make([]byte, sizeOffset)...), uint32(len(body.Data)))
	buffer = append(append(buffer, body.Key.BodyHash[:]...), body.Data...)
	binary.BigEndian.PutUint32(buffer[start:], crc32.Checksum(buffer[start+sizeOffset:], checksumTable))
	return buffer
}

func isIntact(record []byte) bool {
	return binary.BigEndian.Uint32(record) == crc32.Checksum(record[sizeOffset:], checksumTable)
}

// scanRecords adds the intact records of s to locations. It stops at a read error or an impossible size.
func (s *segment) scanRecords(locations map[Key]location) {
	reader, buffer := bufio.NewReader(s), make([]byte, recordHeaderSize+maxBodySize)
	for {
		if _, err := io.ReadFull(reader, buffer[:recordHeaderSize]); err != nil {
			return
		}
		bodySize := int(binary.BigEndian.Uint32(buffer[sizeOffset:]))
		if bodySize > maxBodySize {
			return
		}
		record := buffer[:recordHeaderSize+bodySize]
		if _, err := io.ReadFull(reader, record[recordHeaderSize:]); err != nil {
			return
		}
		if isIntact(record) {
			locations[Key{Label: s.label, BodyHash: protocol.Hash(record[hashOffset:])}] = location{s, s.size, len(record)}
		}
		s.size += int64(len(record))
	}
}

func (l location) readBody() ([]byte, error) {
	record := make([]byte, l.size)
	if _, err := l.segment.ReadAt(record, l.offset); err != nil {
		return nil, err
	} else if !isIntact(record) {
		return nil, fmt.Errorf("the record at offset %d of %s has a wrong checksum", l.offset, l.segment.Name())
	}
	return record[recordHeaderSize:], nil
}
