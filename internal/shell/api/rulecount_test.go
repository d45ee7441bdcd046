package api

import (
	"fmt"
	"net/http"
	"testing"
)

func TestADeployCountsEachPatternAsARule(t *testing.T) {
	h := start(t, Config{})
	deploy := func(more int) reply {
		source := fmt.Sprintf("allow_read(*['a'] * 200)\nallow_read(*['b'] * %d)\n", more)
		return h.send("PUT /v1/procedures/m", source, "Content-Type: text/plain")
	}
	h.expect(deploy(56), http.StatusOK, "")
	h.expect(deploy(57), http.StatusBadRequest, "at most 256 rules")
}
