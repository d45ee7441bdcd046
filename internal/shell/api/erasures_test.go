package api

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func (f *fake) LastVersion(object.Key, time.Duration) (object.Version, bool) { return 7, true }
