package loopback

import "testing"

func TestPortsGoOnFromAHighFirstOne(t *testing.T) {
	const first = 42_000
	p := Ports{Next: first}
	defer p.Release()
	for range 2 {
		if port, err := p.Take(); err != nil || port < first {
			t.Fatalf("got port %d, and %v", port, err)
		}
	}
}

func TestTwoClustersNeverShareAPort(t *testing.T) {
	var one, other Ports
	defer one.Release()
	defer other.Release()
	port, err := one.Take()
	check(t, err)
	other.Next = port
	if second, err := other.Take(); err != nil || second == port {
		t.Errorf("port %d was followed by %d, %v", port, second, err)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
