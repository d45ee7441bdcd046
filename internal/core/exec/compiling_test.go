package exec

import (
	"testing"
	"time"
)

func TestACallKeepsWaitingForItsModuleWithoutARetry(t *testing.T) {
	qs, e := newTestQueues()
	w := qs.add(request(10, "here"))
	new(runner).awaitCompiling(w)
	if end := e.Now + w.Request.Left; w.expired(end) || !w.expired(end+time.Millisecond) {
		t.Errorf("it waits for %v of its %v", w.Until-e.Now, w.Request.Left)
	}
}
