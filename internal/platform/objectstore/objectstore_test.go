package objectstore_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"strings"
	"testing"

	"petrel.example/petrel/internal/platform/objectstore"
	"petrel.example/petrel/internal/testing/s3test"
)

func putBytes(t *testing.T, store objectstore.Store, key string, content []byte) error {
	reader := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	return store.Put(t.Context(), key, reader, objectstore.Headers{})
}

func checkStoreContract(t *testing.T, store objectstore.Store) {
	for key, content := range map[string]string{"a/digits": "0123456789", "a/.empty": "", "a/b/c d+é": "x", "ab": "y"} {
		if err := putBytes(t, store, key, []byte(content)); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		key            string
		offset, length int64
		expected       string
	}{
		{"a/digits", 0, objectstore.ToEnd, "0123456789"}, {"a/digits", 7, objectstore.ToEnd, "789"},
		{"a/digits", 0, 1, "0"}, {"a/digits", 8, 5, "89"}, {"a/digits", 3, 0, ""}, {"a/digits", 20, 5, ""},
		{"a/.empty", 0, objectstore.ToEnd, ""}, {"a/.empty", 0, 4, ""}, {"a/b/c d+é", 0, 1, "x"},
	} {
		reader, err := store.Open(t.Context(), test.key, test.offset, test.length)
		if err != nil {
			t.Fatalf("%+v: %v", test, err)
		}
		content, err := io.ReadAll(reader)
		if reader.Close(); err != nil || string(content) != test.expected {
			t.Errorf("%+v: read %q, %v", test, content, err)
		}
	}
	for directory, expected := range map[string]map[objectstore.Entry]bool{
		".":      {{Name: "a", IsDirectory: true}: true, {Name: "ab", Size: 1}: true},
		"a":      {{Name: "b", IsDirectory: true}: true, {Name: "digits", Size: 10}: true, {Name: ".empty"}: true},
		"absent": {},
	} {
		entries := map[objectstore.Entry]bool{}
		for entry, err := range store.List(t.Context(), directory) {
			entries[entry] = err == nil
		}
		if !maps.Equal(entries, expected) {
			t.Errorf("List(%q) = %v, expected %v", directory, entries, expected)
		}
	}
	if size, err := store.GetSize(t.Context(), "a/digits"); size != 10 || err != nil {
		t.Errorf("GetSize = %d, %v", size, err)
	}
	if err := errors.Join(store.Delete(t.Context(), "ab"), store.Delete(t.Context(), "ab")); err != nil {
		t.Error(err)
	}
	_, sizeErr := store.GetSize(t.Context(), "ab")
	_, readErr := objectstore.ReadAll(t.Context(), store, "ab", 1)
	if !errors.Is(sizeErr, fs.ErrNotExist) || !errors.Is(readErr, fs.ErrNotExist) {
		t.Errorf("a deleted object gives %v and %v", sizeErr, readErr)
	}
}

func TestDirectory(t *testing.T) {
	store, _ := objectstore.Open(t.TempDir(), nil)
	checkStoreContract(t, store)
}

func TestBucket(t *testing.T) {
	server := s3test.Start(t)
	t.Run("root", func(t *testing.T) { checkStoreContract(t, server.OpenStore(t, s3test.Location)) })
	t.Run("prefix", func(t *testing.T) { checkStoreContract(t, server.OpenStore(t, s3test.Location+"/x/y/")) })

	proxy := server.StartProxy(t)
	store, content := proxy.OpenStore(t, s3test.Location+"/faults"), bytes.Repeat([]byte("petrel"), 100_000)
	for name, fault := range map[string]s3test.Fault{
		"cut": {CutRequestAfter: 1000}, "altered": {ShouldAlterRequest: true}, "refused": {Status: 503},
	} {
		proxy.SetFault(fault)
		err := putBytes(t, store, name, content)
		proxy.SetFault(s3test.Fault{})
		if _, sizeErr := store.GetSize(t.Context(), name); err == nil || !errors.Is(sizeErr, fs.ErrNotExist) {
			t.Errorf("%s upload: Put gives %v, and GetSize %v", name, err, sizeErr)
		}
	}
	if err := putBytes(t, store, "whole", content); err != nil {
		t.Fatal(err)
	}
	for _, fault := range []s3test.Fault{{CutResponseAfter: 1000}, {Status: http.StatusForbidden}} {
		proxy.SetFault(fault)
		if _, err := objectstore.ReadAll(t.Context(), store, "whole", 1<<20); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%+v: ReadAll gives %v", fault, err)
		}
	}
	_, err := objectstore.ReadAll(t.Context(), server.OpenStore(t, "s3://absent"), "whole", 1)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an absent bucket gives %v", err)
	}
}

func TestOpenNamesTheMissingSetting(t *testing.T) {
	for _, test := range []struct{ location, variable, value, expected string }{
		{"s3://bucket", "AWS_ENDPOINT_URL", "", "AWS_ENDPOINT_URL"},
		{"s3://bucket", "AWS_ENDPOINT_URL", "127.0.0.1:1", "AWS_ENDPOINT_URL"},
		{"s3://bucket", "AWS_ENDPOINT_URL", "http://user:hunter2@127.0.0.1:1", "AWS_ENDPOINT_URL"},
		{"s3://bucket", "AWS_SECRET_ACCESS_KEY", " ", "AWS_SECRET_ACCESS_KEY"},
		{"s3://user:hunter2@bucket", "", "", "s3://BUCKET"},
		{"s3://bucket/a/../b", "", "", "PREFIX"},
		{"s3://", "", "", "s3://BUCKET"},
	} {
		_, err := objectstore.Open(test.location, func(name string) string {
			if name == test.variable {
				return test.value
			}
			return s3test.Endpoint{URL: "http://127.0.0.1:1"}.Getenv(name)
		})
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%+v: %v", test, err)
		}
	}
}
