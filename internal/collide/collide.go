// Package collide makes hostile JSON for tests.
package collide

import "strings"

// Dict is a JSON object whose names have eight letters and one hash. Starlark hashes so short a string with FNV-1a.
func Dict(names int) string {
	const (
		letters        = "!#$%'()*+,-./0123456789:;=?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[]^_abcdefghijklmnopqrstuvwxyz{|}~"
		prime, inverse = 16777619, 899433627
	)
	spell := func(word []byte, n int) {
		for i := range word {
			word[i], n = letters[n%len(letters)], n/len(letters)
		}
	}
	// Three letters are hashed forwards and five backwards, until they meet.
	var word [8]byte
	heads, seen := map[uint32]int{}, make([]bool, 1<<24)
	for n := range len(letters) * len(letters) * len(letters) {
		spell(word[:3], n)
		h := uint32(2166136261)
		for _, c := range word[:3] {
			h = (h ^ uint32(c)) * prime
		}
		heads[h], seen[h>>8] = n, true
	}
	var members []string
	for n := 0; len(members) < names; n++ {
		spell(word[3:], n)
		h := uint32(7)
		for i := 7; i >= 3; i-- {
			h = h*inverse ^ uint32(word[i])
		}
		if !seen[h>>8] {
			continue
		}
		if head, met := heads[h]; met {
			spell(word[:3], head)
			members = append(members, `"`+string(word[:])+`":0`)
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}
