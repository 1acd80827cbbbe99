package protocol_test

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestNoPublicSignatureHasAnInternalType(t *testing.T) {
	for _, directory := range []string{".", "../client", "../client/wire", "../verify"} {
		for _, name := range cryptotest.Must(filepath.Glob(directory + "/*.go")) {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			file, isInternal := cryptotest.Must(parser.ParseFile(token.NewFileSet(), name, nil, 0)), map[string]bool{}
			for _, spec := range file.Imports {
				isInternal[path.Base(strings.Trim(spec.Path.Value, `"`))] = strings.Contains(spec.Path.Value, "/internal/")
			}
			ast.FileExports(file)
			ast.Inspect(file, func(node ast.Node) bool {
				switch node := node.(type) {
				case *ast.FuncDecl:
					node.Body = nil
					return node.Recv == nil || token.IsExported(strings.TrimPrefix(types.ExprString(node.Recv.List[0].Type), "*"))
				case *ast.ValueSpec:
					node.Values = nil
				case *ast.SelectorExpr:
					if isInternal[types.ExprString(node.X)] {
						t.Errorf("%s exposes %s", name, types.ExprString(node))
					}
				}
				return true
			})
		}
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
