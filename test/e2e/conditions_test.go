package e2e

import (
	"testing"

	"github.com/halden-market/fletch/client"
)

// A write may honour a condition or refuse it. The put is the control.
func TestAFalseConditionStopsEveryKindOfWrite(t *testing.T) {
	t.Parallel()
	c, admin := smallCluster(t)
	url := c.Process("osaka-1").URL
	writes := map[string]func(key string){
		"put": func(key string) { _, _ = admin.Put(within(t), key, 2, client.IfVersion(99)) },
		"txn": func(key string) {
			_, _ = admin.Txn(within(t), client.Txn{Put: map[string]any{key: 2}}, client.IfVersion(99))
		},
		"call": func(key string) {
			_, _ = admin.Call(within(t), "tally.add", client.Call{Write: []string{key}}, client.IfVersion(99))
		},
		"txn-if-none-match": func(key string) {
			send(t, c.Token, "POST", url+"/v1/txn", `{"put": {"`+key+`": 2}}`, "If-None-Match", "*")
		},
	}
	for key, write := range writes {
		t.Run(key, func(t *testing.T) {
			_, err := admin.Put(within(t), key, 1)
			check(t, err)
			write(key)
			expect(t, admin, key, "1")
		})
	}
}
