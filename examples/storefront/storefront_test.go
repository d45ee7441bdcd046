package storefront_test

import (
	"testing"

	"github.com/halden-market/fletch/internal/shell/testrunner/gotest"
)

func TestTheProcedures(t *testing.T) { gotest.Run(t, "", 5) }

func TestSeatsAndMoneyAddUpInAnyOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	gotest.Run(t, "in_any_order", 500)
}
