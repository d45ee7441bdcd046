package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halden-market/fletch/internal/shell/clock"
)

// A copy of a new cluster's folder has the same bytes as the original, and would found a second cluster. So the right to
// found one unasked rests on what no copy keeps: an empty file's place and time of change, and this boot of the machine.
// Bootstrap notes those beside the file, and the first start erases both. Any other start waits for an operator.
const (
	firstStartFolder = "first-start"
	markFile         = "mark"
	stampFile        = "stamp"

	// firstStartWithin also ends that right in a snapshot which keeps all of those.
	firstStartWithin = time.Hour
)

func allowFirstStart(dir string) error {
	folder := filepath.Join(dir, firstStartFolder)
	if err := errors.Join(endFirstStart(dir), os.Mkdir(folder, 0o700), os.WriteFile(filepath.Join(folder, markFile), nil, 0o600)); err != nil {
		return err
	}
	stamp, _, err := stampOf(dir, clock.Boot())
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(folder, stampFile), []byte(stamp), 0o600)
}

// isFirstStart reports whether a folder is the very one that Bootstrap has just made, and no proxy has run on it.
func isFirstStart(dir, boot string, now time.Time) bool {
	noted, noStamp := os.ReadFile(filepath.Join(dir, firstStartFolder, stampFile))
	stamp, made, noMark := stampOf(dir, boot)
	return noStamp == nil && noMark == nil && string(noted) == stamp && now.Sub(made).Abs() <= firstStartWithin
}

// endFirstStart needs no sync, since a power cut ends the boot.
func endFirstStart(dir string) error { return os.RemoveAll(filepath.Join(dir, firstStartFolder)) }

func stampOf(dir, boot string) (stamp string, made time.Time, err error) {
	var mark unix.Stat_t
	err = unix.Lstat(filepath.Join(dir, firstStartFolder, markFile), &mark)
	return fmt.Sprintln(boot, mark.Dev, mark.Ino, mark.Ctim.Nano()), time.Unix(mark.Ctim.Unix()), err
}
