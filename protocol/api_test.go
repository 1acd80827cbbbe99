package protocol_test

import (
	"encoding/json"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

// listPublicObjects returns the exported declarations of the packages at paths.
func listPublicObjects(paths ...string) (objects []types.Object) {
	packages := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) {
		exportPath := cryptotest.Must(exec.Command("go", "list", "-export", "-f", "{{.Export}}", path).Output())
		return os.Open(strings.TrimSpace(string(exportPath)))
	})
	for _, path := range paths {
		scope := cryptotest.Must(packages.Import("petrel.example/petrel/" + path)).Scope()
		for _, name := range scope.Names() {
			if token.IsExported(name) {
				objects = append(objects, scope.Lookup(name))
			}
		}
	}
	return objects
}

// listParts returns the types that a user of whole meets directly.
func listParts(whole types.Type) (parts []types.Type) {
	switch whole := whole.(type) {
	case *types.Named:
		parts = append(parts, whole.Underlying())
		for argument := range whole.TypeArgs().Types() {
			parts = append(parts, argument)
		}
		for method := range types.NewMethodSet(types.NewPointer(whole)).Methods() {
			if method.Obj().Exported() {
				parts = append(parts, method.Type())
			}
		}
	case *types.Interface:
		for method := range whole.Methods() {
			parts = append(parts, method.Type())
		}
	case *types.Struct:
		for field := range whole.Fields() {
			if field.Exported() {
				parts = append(parts, field.Type())
			}
		}
	case *types.Tuple:
		for variable := range whole.Variables() {
			parts = append(parts, variable.Type())
		}
	case *types.Signature:
		return []types.Type{whole.Params(), whole.Results()}
	case *types.Map:
		return []types.Type{whole.Key(), whole.Elem()}
	case interface{ Elem() types.Type }:
		return []types.Type{whole.Elem()}
	}
	return parts
}

// A program cannot name an internal type, unless a public package declares an alias of it.
func TestNoPublicSignatureHasAnInternalType(t *testing.T) {
	objects := listPublicObjects("protocol", "client", "client/wire", "verify")
	hasAlias, isVisited := map[types.Type]bool{}, map[types.Type]bool{}
	for _, object := range objects {
		if name, isType := object.(*types.TypeName); isType && name.IsAlias() {
			hasAlias[types.Unalias(name.Type())] = true
		}
	}
	var checkType func(path string, exposed types.Type)
	checkType = func(path string, exposed types.Type) {
		exposed = types.Unalias(exposed)
		if isVisited[exposed] {
			return
		}
		isVisited[exposed] = true
		if named, isNamed := exposed.(*types.Named); isNamed {
			owner := named.Obj().Pkg()
			if owner == nil || !strings.HasPrefix(owner.Path(), "petrel.example/") {
				return
			}
			path += " > " + owner.Name() + "." + named.Obj().Name()
			if strings.Contains(owner.Path(), "/internal/") && !hasAlias[exposed] {
				t.Errorf("%s is internal, and has no public alias", path)
				return
			}
		}
		for _, part := range listParts(exposed) {
			checkType(path, part)
		}
	}
	for _, object := range objects {
		checkType(object.Name(), object.Type())
	}
}

func TestEvidenceKeepsTheRecordsOfAnyKind(t *testing.T) {
	const text = `{"kind":"future","operator":2,"records":[{"a":1}],"round":7,"version":3}`
	var evidence protocol.Evidence
	if err := json.Unmarshal([]byte(text), &evidence); err != nil || evidence.Kind != "future" || evidence.Round != 7 || evidence.Operator != 2 {
		t.Fatalf("decoded %+v, error %v", evidence, err)
	}
	if encoded := string(cryptotest.Must(json.Marshal(evidence))); encoded != text {
		t.Errorf("encoded %s, expected %s", encoded, text)
	}
}
