package knownbug

import (
	"os"
	"os/exec"
	"testing"
)

const playing = "KNOWNBUG_PLAY"

// TestMarked is the marked test, for the test below.
func TestMarked(t *testing.T) {
	play := os.Getenv(playing)
	if play == "" {
		return
	}
	mark := Fails
	if play == "passes by luck" {
		mark = MayFail
	}
	t.Run("a case (1+1)", func(t *testing.T) {
		if mark(t, 1, `read \d`) {
			return
		}
		switch play {
		case "shows the bug":
			t.Fatal("read 1")
		case "does not start":
			t.Fatal("no port is free")
		case "skips":
			t.Skip("read 1")
		case "exits":
			t.Log("read 1")
			os.Exit(1)
		}
	})
}

func TestOnlyTheExpectedFailureIsExcused(t *testing.T) {
	for play, excused := range map[string]bool{
		"shows the bug": true, "passes by luck": true,
		"passes": false, "does not start": false, "skips": false, "exits": false,
	} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestMarked$")
		command.Env = append(os.Environ(), playing+"="+play, show+"=")
		output, err := command.CombinedOutput()
		if (err == nil) != excused {
			t.Errorf("a marked test that %s ended with %v:\n%s", play, err, output)
		}
	}
}
