package memorybudget

import "testing"

func TestTheSharesFitEveryBudget(t *testing.T) {
	for b := Least; b <= 1<<40; b += b / 8 {
		if shares := fixed + b.Data() + b.Bodies() + b.Answers() + b.Tokens(); shares > int(b)-int(b)/8 {
			t.Errorf("the shares of %d MiB take %d, and leave less than an eighth for garbage", b>>20, shares>>20)
		}
		if b.Tokens() < 8<<20 {
			t.Errorf("%d MiB leave %d bytes for tokens", b>>20, b.Tokens())
		}
	}
}
