package operator

import (
	"testing"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

func TestSuccessorFileComesFromAnHonestOperator(t *testing.T) {
	files := map[rune]*protocol.Network{'a': machinetest.NewNetwork(3), 'b': machinetest.NewNetwork(3)}
	files['b'].Operators[0].APIURL = "http://false.example"
	approvals := machinetest.SignAll(machinetest.NewOperatorSet(1, 2, 3, 4, 5), protocol.Statement{})
	for served, expected := range map[string]rune{
		"aaaa-----": 'a', "a--------": 'a', "aaaaabbbb": 'a', "bbbbaaaaa": 'a',
		"---------": '-', "bbbba----": '-', "bbb-a----": '-', "a----b---": '-',
	} {
		var copies []*protocol.Network
		for _, name := range served {
			copies = append(copies, files[name])
		}
		if selected, err := selectSuccessorFile(copies, approvals, 5); selected != files[expected] || (err == nil) != (selected != nil) {
			t.Errorf("copies %s: error %v, expected file %c", served, err, expected)
		}
	}
}
