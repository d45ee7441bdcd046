package plaintext

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

func TestEveryFormGivesTheSameText(t *testing.T) {
	const want = "Zoë 東京 🎫"
	saved.Each(t, "text", want, func(t *testing.T, path string) {
		if got, err := ReadValue(path); got != want || err != nil {
			t.Errorf("the value is %q (%v)", got, err)
		}
		whole, err := ReadFile(path)
		if strings.TrimRight(string(whole), "\r\n") != want || err != nil {
			t.Errorf("the file is %q (%v)", whole, err)
		}
		raw, _ := os.ReadFile(path)
		if got, err := io.ReadAll(NewReader(iotest.OneByteReader(strings.NewReader(string(raw))))); string(got) != string(whole) || err != nil {
			t.Errorf("the stream is %q (%v)", got, err)
		}
	})
}

func TestTextWithoutAMarkPassesByteForByte(t *testing.T) {
	for _, want := range []string{"", "1", "M\xfcller", "a\ufeffb\r\n"} {
		if got, err := io.ReadAll(NewReader(strings.NewReader(want))); string(got) != want || err != nil {
			t.Errorf("%q became %q (%v)", want, got, err)
		}
	}
}

func TestAVariableFilledFromAFileIsTrimmed(t *testing.T) {
	t.Setenv("SECRET", "\ufeffsesame\r\n")
	t.Setenv("OTHER", " as it is\n")
	TrimEnvironment("SEC")
	if got := os.Getenv("SECRET") + os.Getenv("OTHER"); got != "sesame as it is\n" {
		t.Errorf("got %q", got)
	}
}

func TestJoinedPEMFilesLoseEveryMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(path, []byte("\ufefffirst\n\ufeffsecond\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadPEM(path); string(got) != "first\nsecond\n" || err != nil {
		t.Errorf("got %q (%v)", got, err)
	}
}

// Bug 1038.
func TestDamagedUTF16IsAnError(t *testing.T) {
	long := strings.Repeat("a\x00", 5000)
	for saved, want := range map[string]error{
		"\xff\xfe" + long + "\x3d\xd8a\x00":    ErrDamaged, // the first half of a pair
		"\xff\xfe\x00\xdea\x00":                ErrDamaged, // the second
		"\xfe\xff\xd8\x3d":                     ErrDamaged,
		"\xff\xfea\x00b":                       ErrDamaged,
		"\xff\xfe" + long + "\x3d\xd8\x00\xde": nil,
		"\xff\xfe\xfd\xff":                     nil, // U+FFFD itself
	} {
		path := filepath.Join(t.TempDir(), "text")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		_, file := ReadFile(path)
		_, stream := io.ReadAll(NewReader(iotest.OneByteReader(strings.NewReader(saved))))
		if decoded := utf8.ValidString(Decode(saved)); !errors.Is(file, want) || !errors.Is(stream, want) || decoded != (want == nil) {
			t.Errorf("%.20q: the file gives %v, the stream %v, and it is decoded: %t", saved, file, stream, decoded)
		}
	}
}

// Bug 1260. Whatever the size of a buffer, one of these texts has a character across its end.
func TestLongUTF16IsNotSplitWithinACharacter(t *testing.T) {
	for n := range 2 {
		encoded := "\xff\xfe" + strings.Repeat("a\x00", n) + strings.Repeat("\x3c\xd8\xab\xdf", 5000)
		path := filepath.Join(t.TempDir(), "text")
		if err := os.WriteFile(path, []byte(encoded), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := ReadFile(path); string(text) != strings.Repeat("a", n)+strings.Repeat("\U0001f3ab", 5000) {
			t.Errorf("after %d letters, the text is not decoded: %v", n, err)
		}
	}
}
