package follow

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/halden-market/fletch/internal/cli/place"
	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

// lines is what File and Pipe have in common. Both write a line of JSON for each change and gap, and before and after a snapshot.
type lines struct {
	// statePath may be empty for a pipe.
	statePath string
	state     linesState
	// toldOfLoss is set from a Resume that has given ErrIncomplete until the Keep that accepts that.
	toldOfLoss bool
	// kept is set if the last call was a Keep that succeeded. Close then looks once more, since no later page will.
	kept bool
}

type linesState struct {
	Source     string `json:"source"`
	Cursor     string `json:"cursor"`
	InSnapshot bool   `json:"in_snapshot"`
	// Inode is that of the file, and tells one that was emptied from a new one.
	Inode uint64 `json:"inode,omitempty"`
	ending
	// Head stands in for the ending during a file's first page. It is saved before it is written.
	Head []byte `json:"head,omitempty"`
	// Writing is the inode of the file, while that may have lines beyond the cursor.
	Writing uint64 `json:"writing,omitempty"`
	// Emptied is the file behind standard output, from when it has lost lines until that is accepted.
	Emptied string `json:"emptied,omitempty"`
}

// withoutFile has only what is true wherever the next lines go.
func (s *linesState) withoutFile() linesState {
	return linesState{Source: s.Source, Cursor: s.Cursor, InSnapshot: s.InSnapshot}
}

// load reads the state, if there is one. Out may be nil.
func (l *lines) load(statePath, source string, out *os.File) (err error) {
	l.state.Source = source
	if statePath == "" {
		return nil
	}
	if statePath, err = place.Replaceable(statePath); err != nil {
		return err
	}
	if out != nil && statefile.Overwrites(statePath, out) {
		return fmt.Errorf("saving the cursor in %s would overwrite %s: choose another name for one of them", statePath, out.Name())
	}
	if l.statePath, err = anchored(statePath); err != nil {
		return err
	}
	if err := statefile.ReadNamed(statePath, "source", &l.state); err != nil {
		return err
	}
	return checkSource(statePath, l.state.Source, source)
}

func checkSource(destination, has, wanted string) error {
	if has != wanted {
		return fmt.Errorf("%s follows %s, and not %s", destination, has, wanted)
	}
	return nil
}

// anchored is a path that stays where it is if the working folder is moved. filepath.Abs would misread a .. after a link.
func anchored(path string) (string, error) {
	if filepath.IsAbs(path) {
		return path, nil
	}
	folder, err := os.Getwd()
	return folder + "/" + path, err
}

// save makes a state durable. It writes an unchanged one only if somebody has taken the cursor's file away.
func (l *lines) save(state linesState) error {
	if l.statePath != "" && !l.isSaved(state) {
		if err := errors.Join(statefile.Write(l.statePath, state), syncFolderOf(l.statePath)); err != nil {
			return err
		}
	}
	l.state = state
	return nil
}

func (l *lines) isSaved(state linesState) bool {
	var saved linesState
	found, _ := statefile.Read(l.statePath, &saved) // what cannot be read is written again
	return found && reflect.DeepEqual(saved, state)
}

func syncFolderOf(path string) error {
	name, _ := filepath.Split(path)
	folder, err := os.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// tell is the end of a Resume.
func (l *lines) tell(err error) (string, error) {
	l.toldOfLoss, l.kept = errors.Is(err, ErrIncomplete), false
	return l.state.Cursor, err
}

// encode gives a step's lines, and the state after them.
func (l *lines) encode(step *Step) (_ []byte, next linesState, _ error) {
	next = l.state
	if step.Cursor == l.state.Cursor {
		return nil, next, nil
	}
	next.Cursor, next.InSnapshot = step.Cursor, step.Snapshot
	var all []any
	if step.BeginsSnapshot {
		all = append(all, map[string]string{"snapshot": "begin"})
	} else if l.state.InSnapshot && !step.Snapshot {
		all = append(all, map[string]string{"snapshot": "end"})
	}
	for _, gap := range step.Gaps {
		all = append(all, map[string]any{"gap": gap})
	}
	for i := range step.Changes {
		all = append(all, &step.Changes[i])
	}
	var text bytes.Buffer
	encoder := jsontext.NewEncoder(&text, jsonl.Verbatim)
	for _, line := range all {
		if err := json.MarshalEncode(encoder, line); err != nil {
			return nil, next, err
		}
	}
	return text.Bytes(), next, nil
}
