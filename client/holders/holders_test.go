package holders

import (
	"fmt"
	"testing"
)

func expect(t *testing.T, c *Cache, key, want string) {
	t.Helper()
	if got := c.Guess(key); got != want {
		t.Errorf("the guess for %s is %q, and not %q", key, got, want)
	}
}

func TestAKeyIsGuessedByItsFolder(t *testing.T) {
	var c Cache
	c.Learn("event/1/block/1@osaka", "a")
	c.Learn("event/2/prices@osaka", "b")
	expect(t, &c, "event/1/prices@osaka", "a")
	expect(t, &c, "event/2/block/9@osaka", "b")
	expect(t, &c, "event/3/prices@osaka", "")
	expect(t, &c, "event/1/prices@seoul", "")
}

func TestTheKeysOfAMixedFolderAreRememberedOneByOne(t *testing.T) {
	var c Cache
	for i, holder := range []string{"a", "b", "c", "c", "c"} {
		c.Learn(fmt.Sprint("cart/", i), holder)
	}
	expect(t, &c, "cart/1", "b")
	expect(t, &c, "cart/9", "")
}

func TestAFolderThatHasMovedIsFollowed(t *testing.T) {
	var c Cache
	c.Learn("event/block/0", "a")
	for i := range agreements + 1 {
		c.Learn(fmt.Sprint("event/block/", i), "b")
	}
	expect(t, &c, "event/block/9", "b")
	c.Learn("event/block/0", "")
	expect(t, &c, "event/block/0", "")
}

func TestAStrayKeyMisleadsItsFolderOnlyOnce(t *testing.T) {
	var c Cache
	c.Learn("block/0", "a")
	for i := range 2 * agreements {
		c.Learn("block/stray", "b")
		c.Learn(fmt.Sprint("block/", i), "a")
	}
	expect(t, &c, "block/stray", "b")
	expect(t, &c, "block/99", "a")
}

func TestAFullCacheKeepsWhatIsInUse(t *testing.T) {
	var c Cache
	c.Learn("used", "a")
	for i := range 4 * generation {
		c.Learn(fmt.Sprint(i), "b")
		expect(t, &c, "used", "a")
	}
	if size := len(c.young) + len(c.older); size > 2*generation {
		t.Errorf("it has %d guesses", size)
	}
}
