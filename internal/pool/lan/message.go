package lan

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/pool"
)

const (
	// minAttachmentSize is the length from which a byte slice is sent from, and received into, its own memory.
	minAttachmentSize = 4 << 10
	// maxSearchedLength is the length of the longest slice whose elements are searched for attachments.
	maxSearchedLength = 1024
)

var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{
		MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode()
)

// header describes a request or a response.
type header struct {
	_      struct{} `cbor:",toarray"`
	Method string   // Empty in a response.
	Error  *string
	// Sizes has the length of each segment: the value in CBOR, and then its attachments.
	Sizes []int
	// Paths has the field and element indexes that lead from the value to each attachment.
	Paths [][]int
}

type message struct {
	header
	segments [][]byte
}

// encodeMessage returns a message that shares the large or secret byte slices of value.
func encodeMessage(value any) (*message, error) {
	m := &message{segments: [][]byte{nil}}
	if value != nil {
		clone := reflect.New(reflect.TypeOf(value))
		clone.Elem().Set(reflect.ValueOf(value))
		m.detachSlices(clone.Elem(), nil)
		value = clone.Interface()
	}
	var err error
	m.segments[0], err = encoding.Marshal(value)
	for _, segment := range m.segments {
		m.Sizes = append(m.Sizes, len(segment))
	}
	return m, err
}

// detachSlices moves the large or secret byte slices of value, which is a shallow copy, to the segments of m.
func (m *message) detachSlices(value reflect.Value, path []int) {
	kind := value.Kind()
	if (kind != reflect.Struct && kind != reflect.Slice) || !value.CanSet() || hasOwnEncoding(value) {
		return
	}
	if kind == reflect.Struct {
		for index := range value.NumField() {
			if value.Type().Field(index).Tag.Get("cbor") != "-" {
				m.detachSlices(value.Field(index), append(path, index))
			}
		}
		return
	}
	switch value.Type().Elem().Kind() {
	case reflect.Uint8:
		if value.Len() >= minAttachmentSize || value.Type() == reflect.TypeFor[pool.Secret]() && value.Len() > 0 {
			m.segments, m.Paths = append(m.segments, value.Bytes()), append(m.Paths, slices.Clone(path))
			value.SetZero()
		}
	case reflect.Struct, reflect.Slice:
		if value.Len() > 0 && value.Len() <= maxSearchedLength {
			value.Set(reflect.AppendSlice(reflect.MakeSlice(value.Type(), 0, value.Len()), value))
			for index := range value.Len() {
				m.detachSlices(value.Index(index), append(path, index))
			}
		}
	}
}

func hasOwnEncoding(value reflect.Value) bool {
	switch value.Addr().Interface().(type) {
	case cbor.Marshaler, interface{ MarshalBinary() ([]byte, error) }:
		return true
	}
	return false
}

// decode stores the value of m through pointer. Both processes are one build, so they agree on its type.
func (m *message) decode(pointer any) error {
	if err := decoding.Unmarshal(m.segments[0], pointer); err != nil {
		return fmt.Errorf("decode %T: %w", pointer, err)
	}
	for attachment, path := range m.Paths {
		value := reflect.ValueOf(pointer).Elem()
		for _, index := range path {
			if value.Kind() == reflect.Struct {
				value = value.Field(index)
			} else {
				value = value.Index(index)
			}
		}
		value.SetBytes(m.segments[1+attachment])
	}
	return nil
}

func (m *message) getSize() (size int) {
	for _, segmentSize := range m.Sizes {
		size += segmentSize
	}
	return size
}
