package patch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

func apply(old, patch []byte) (value []byte) {
	number := func() (n int) {
		for ; patch[0] < finalZero; patch = patch[1:] {
			n = n*base + int(patch[0]-zero)
		}
		n, patch = n*base+int(patch[0]-finalZero), patch[1:]
		return n
	}
	for range number() {
		keep, size := number(), number()
		drop := size / 2
		if size%2 == 1 {
			drop = number()
		}
		value = append(append(value, old[:keep]...), patch[:size/2]...)
		old, patch = old[keep+drop:], patch[size/2:]
	}
	return slices.Concat(value, old, patch)
}

func check(t *testing.T, from, to []byte) (patch []byte) {
	t.Helper()
	patch = Append(nil, from, to)
	if got := apply(from, patch); !bytes.Equal(got, to) || utf8.Valid(to) && !utf8.Valid(patch) {
		t.Fatalf("%q makes %q of %q, want %q", patch, got, from, to)
	}
	return patch
}

func block(free, held int, chart string) string {
	return fmt.Sprintf(`{"kind":"block","event":1,"tier":1,"face":9000,"seats":1000,"free":%d,"held":%d,"sold":512,"map":%q}`, free, held, chart)
}

func seats(from, to int) (text string) {
	for seat := from; seat < to; seat++ {
		text += fmt.Sprintf(`{"seat":%d,"state":"free"},`, seat)
	}
	return text
}

func TestUsualChangesAreShort(t *testing.T) {
	full, empty := strings.Repeat("f", 120), strings.Repeat("0", 129)
	for name, c := range map[string]struct {
		from, to string
		most     int
	}{
		"none":                     {"[1]", "[1]", 1},
		"a hold":                   {block(488, 0, full+"0"+empty), block(486, 2, full+"c"+empty), 12},
		"runs of one digit":        {block(488, 0, full+"0"+empty+"0"), block(484, 4, full+"f"+empty+"1"), 16},
		"numbers that grow":        {block(100, 8, full+"0"+empty), block(98, 10, full+"c"+empty), 16},
		"a long insertion":         {"[1," + seats(0, 99) + "1]", "[2," + seats(0, 50) + full + seats(50, 99) + "2]", len(full) + 20},
		"a long removal":           {"[1," + seats(0, 50) + full + seats(50, 99) + "1]", "[2," + seats(0, 99) + "2]", 20},
		"alike records that shift": {"[1," + seats(0, 50) + seats(52, 99) + "1]", "[2," + seats(0, 99) + "2]", len(seats(0, 99)) / 10},
		"two of many records":      {seats(0, 999), strings.NewReplacer(`:7,"state":"free`, `:7,"state":"sold`, `:907,"state":"free`, `:907,"state":"on hold`).Replace(seats(0, 999)), 25},
	} {
		if patch := check(t, []byte(c.from), []byte(c.to)); len(patch) > c.most {
			t.Errorf("%s takes %d bytes: %.200s", name, len(patch), patch)
		}
	}
}

func TestRandomEditsComeOutRight(t *testing.T) {
	draw := rand.New(rand.NewPCG(1, 2))
	letters := []rune("00f,éèũ€₭😀😁")
	text := func(most int) []rune {
		runes := make([]rune, draw.IntN(most))
		for i := range runes {
			runes[i] = letters[draw.IntN(len(letters))]
		}
		return runes
	}
	for range 20_000 {
		from := text(200)
		to := slices.Clone(from)
		for range draw.IntN(5) {
			at := draw.IntN(len(to) + 1)
			to = slices.Replace(to, at, min(at+draw.IntN(20), len(to)), text(20)...)
		}
		check(t, []byte(string(from)), []byte(string(to)))
	}
}

func FuzzPatch(f *testing.F) {
	f.Add([]byte(block(100, 8, "ff00é")), []byte(block(98, 10, "ffc0è")))
	f.Fuzz(func(t *testing.T, from, to []byte) { check(t, from, to) })
}

func BenchmarkPatch(b *testing.B) {
	noise := func(letters uint) string {
		text := make([]byte, 256<<10)
		for i := range text {
			text[i] = 'a' + byte(rand.UintN(letters))
		}
		return string(text)
	}
	for name, c := range map[string][2]string{
		"a hold":       {block(488, 0, noise(16)[:250]), ""},
		"unlike":       {noise(26), noise(26)},
		"nearly alike": {noise(2), noise(2)},
	} {
		from, to := []byte(c[0]), []byte(c[1])
		if len(to) == 0 {
			to = bytes.Replace(from, []byte(`488,"held":0`), []byte(`486,"held":2`), 1)
			to[200] = '0'
		}
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(from) + len(to)))
			var patch []byte
			for b.Loop() {
				patch = Append(patch[:0], from, to)
			}
		})
	}
}
