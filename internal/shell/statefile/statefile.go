// Package statefile keeps a command's progress in a small file of JSON. It promises that
// after a crash or a power cut the file is as some call of Write has left it.
package statefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// Read leaves the state as it is if there is no file.
func Read(path string, state any) (found bool, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := json.Unmarshal(text, state); err != nil {
		return false, fmt.Errorf("%s is not a file of progress as this command writes it, so name another or delete it: %w", path, err)
	}
	return true, nil
}

// ReadNamed is Read for a path that a user has given. It refuses a file without some string that every state has, since Write would destroy it.
func ReadNamed(path, field string, state any) error {
	var fields map[string]json.RawMessage
	if found, err := Read(path, &fields); !found {
		return err
	}
	if !bytes.HasPrefix(fields[field], []byte(`"`)) {
		return fmt.Errorf("%s is not a file of progress as this command writes it, so name another", path)
	}
	_, err := Read(path, state)
	return err
}

// Exists reports whether a state has been written.
func Exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// draftSuffix names the file that Write fills and then renames.
const draftSuffix = ".new"

// Overwrites reports whether a Write would destroy an open file.
func Overwrites(path string, file *os.File) bool {
	open, err := file.Stat()
	return err == nil && slices.ContainsFunc([]string{path, path + draftSuffix}, func(name string) bool {
		named, err := os.Stat(name)
		return err == nil && os.SameFile(open, named)
	})
}

// Write replaces the file.
func Write(path string, state any) error {
	file, err := os.OpenFile(path+draftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(state), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
