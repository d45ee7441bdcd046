package shop_test

import (
	"testing"

	"github.com/halden-market/fletch/internal/cli/testrunner/gotest"
)

func TestTheProcedures(t *testing.T) { gotest.Run(t, "", 20) }
