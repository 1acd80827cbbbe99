package shuffle_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"strings"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

// Packages group and msm have VarTime in the name of every operation that can leak its scalars.
func TestInputSumCallsNoVariableTimeFunction(t *testing.T) {
	ast.Inspect(cryptotest.Must(parser.ParseFile(token.NewFileSet(), "hint.go", nil, 0)), func(node ast.Node) bool {
		if identifier, ok := node.(*ast.Ident); ok && strings.Contains(identifier.Name, "VarTime") {
			t.Errorf("hint.go calls %s before the hint is fixed", identifier.Name)
		}
		function, isFunction := node.(*ast.FuncDecl)
		return !isFunction || function.Name.Name != "isProvedByHint"
	})
}
