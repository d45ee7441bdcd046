package changefeed

import "testing"

func TestADiskThatHasMissedTooManyErasuresKeepsOnlyItsNewRecords(t *testing.T) {
	b := newBench(t)
	b.fill(0, 10)
	_ = b.maintain(0)
	b.restart()
	b.fill(10, 20)
	_ = b.maintain(0)
	b.DiscardLoaded()
	_ = b.maintain(0)
	old, _ := b.readFrom(0)
	if end, _ := b.readFrom(10); old != 0 || end != 20 {
		t.Errorf("it has %d old records, and the new ones end at %d", old, end)
	}
}
