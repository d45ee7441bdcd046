package attack

import "testing"

// `fletch-lab attack --help`: "It exits with 0 only if there was no election, none of the neighbour's operations failed, ..."
func TestAFailedOperationIsAViolationUnderAnOverloadToo(t *testing.T) {
	for _, failed := range []int{0, 372} {
		r := &Result{Overloads: true, During: Spell{Failed: failed}, Attacker: map[string]int{honestServed: 100, botsServed: 100, unserved: 1000}}
		if r.judge(); (len(r.Violations) > 0) != (failed > 0) {
			t.Errorf("with %d failed operations, the violations are %q", failed, r.Violations)
		}
	}
}
