// Package place checks the name of a file or folder that a user has told a command to write.
//
// The system takes almost any text for a path. So an address, a connection string or a variable that no shell has
// expanded would become a local file, and the command would report success with the data where nobody looks.
// The package promises to refuse those, and never to repeat one, since it may have a password.
package place

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// mistake is something other than a path.
type mistake struct {
	pattern   *regexp.Regexp
	looksLike string
}

// schemes are needed only where the shape of a URL has been lost.
const schemes = `(s3[an]?|gc?s|az|abfss?|wasbs?|[br]2|s?ftp|ssh|smb|nfs|https?|postgres(ql)?)`

// mistakes are tried in this order.
var mistakes = []mistake{
	{regexp.MustCompile(`(?i)^[^/]*=|(^|[/\s;?&])(password|pwd|host|dbname)\s*=`), "a connection string"},
	// Libraries for paths drop one of a URL's slashes, and may put the working folder in front of it.
	{regexp.MustCompile(`^[^/]*:|:([/\\]|$)|@[^/]*:|:[^/]*@`), "a URL, or a place on another machine"},
	{regexp.MustCompile(`(?i)^(//|\\\\|[^/]*@[^/]*/|` + schemes + `//|[^/]*\.(amazonaws\.com|googleapis\.com|windows\.net|cloudflarestorage\.com)(/|$))|/` + schemes + `:`), "a place on another machine"},
	{regexp.MustCompile(`^~|/~(/|$)`), "a path with a ~ that no shell has expanded"},
	{variable, "a path with a variable that nothing has expanded"},
	{regexp.MustCompile(`^-$|^[|>]`), "a stream"},
	{regexp.MustCompile(`^["'\s]|\s$|[[:cntrl:]]`), "a path with stray quotes or white space"},
}

var variable = regexp.MustCompile("\\$[\\w{(]|%\\w{2,}%|{{|`|<\\w+>")

// HasVariable reports whether a name has what a shell or a template should have replaced.
func HasVariable(name string) bool { return variable.MatchString(name) }

// dateAndTime has the only colons that are usual in names.
var dateAndTime = regexp.MustCompile(`\d{4}-?\d\d-?\d\d[T_ -]\d\d:\d\d(:\d\d([.,]\d+)?)?([+-]\d\d:\d\d)?`)

// Local refuses a name that looks like something other than a path on this machine. One that starts with ./ or /./ is
// always a path. The error begins with the role, which is a flag or some words like "the destination".
func Local(role, name string) error {
	if strings.HasPrefix(name, "./") || strings.HasPrefix(name, "/./") {
		return nil
	}
	name = dateAndTime.ReplaceAllString(name, "0")
	for _, m := range mistakes {
		if m.pattern.MatchString(name) {
			return fmt.Errorf("%s looks like %s. If it really is the name of a local file or folder, start it with ./ or /./", role, m.looksLike)
		}
	}
	return nil
}

// Existing is Local for what a command reads, or has written before. A name that exists passes, however it looks.
func Existing(role, name string) error {
	if _, err := os.Stat(name); err == nil {
		return nil
	}
	return Local(role, name)
}

// Replaceable is the name to give a file that takes another's place by a rename. That would replace a symbolic link,
// and leave its target as it was, so links are followed, also to a file that is not there yet. Devices and pipes are refused.
func Replaceable(name string) (string, error) {
	for {
		info, err := os.Stat(name) // which also finds a loop, and a link that the system forbids
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		} else if err == nil && !info.Mode().IsRegular() {
			return "", fmt.Errorf("%s is no ordinary file", name)
		}
		target, _ := os.Readlink(name) // what is no link has none
		if target == "" {
			return name, nil
		}
		if folder, _ := filepath.Split(name); !filepath.IsAbs(target) {
			target = folder + target
		}
		name = target
	}
}
