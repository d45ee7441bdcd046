package backup

import (
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/golden"
	"github.com/halden-market/fletch/internal/shell/jsonl"
)

func TestGoldenBackups(t *testing.T) {
	golden.Check(t, "backups", func(s *golden.Sheet) {
		s.Encodings(&backup.Summary{}, &backup.Page{})
		s.Fill(&Manifest{})
	})
	create := func(dir string) { must(t, os.CopyFS(dir, os.DirFS(written(t, nil)))) }
	golden.Sample(t, "backup", create, func(dir string) error {
		source, err := Verify(t.Context(), dir, nil)
		if err != nil {
			return err
		}
		var read []backup.Entry
		err = source.Each(t.Context(), func(o *jsonl.Object) error {
			read = append(read, backup.Entry{Key: o.Key, Version: o.Version, Value: o.Value, FollowUps: o.FollowUps})
			return nil
		})
		if err == nil && !reflect.DeepEqual(read, entries) {
			err = fmt.Errorf("it reads as %+v", read)
		}
		return err
	})
}
