package admin

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
)

func TestABackupWithSecretsHasThoseThatWereReplaced(t *testing.T) {
	secret := func(b byte) []byte { return bytes.Repeat([]byte{b}, 32) }
	setup := atlas.Setup{Endpoints: []atlas.Endpoint{{
		Name: "bank", URL: "https://bank.example", Secret: secret(3),
		Former: []atlas.FormerSecret{{Secret: secret(1), Until: 1_800_000_000_001}, {Secret: secret(2), Until: 1_800_000_000_002}},
	}}}
	encoded, err := json.Marshal(DescribeSetup(setup, true))
	must(t, err)
	var sent client.Setup
	must(t, json.Unmarshal(encoded, &sent))
	restored, p := CheckSetup(&sent)
	if p != nil || !reflect.DeepEqual(restored.Endpoints, setup.Endpoints) {
		t.Fatalf("%s is restored as %+v, with the problem %v", encoded, restored, p)
	}
	if encoded, _ := json.Marshal(DescribeSetup(setup, false)); bytes.Contains(encoded, []byte(secretPrefix)) {
		t.Errorf("a backup without secrets has %s", encoded)
	}
	own := &atlas.Atlas{Endpoints: []atlas.Endpoint{{Name: "bank", URL: "https://bank.example", Secret: secret(3)}}}
	if len(overruled(&sent, restored, own)) != 1 {
		t.Error("an endpoint without the former secrets is kept in silence")
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
