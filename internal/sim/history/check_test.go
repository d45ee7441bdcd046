package history

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

type versions = []object.Version

// record makes a record that lasts from one millisecond to another.
func record(from, to time.Duration, op object.Operation, outcome object.Outcome) Record {
	if op.Writes > 0 {
		op.ID = object.NewOpID(object.Millis(from), uint64(to), 0)
	}
	r := Begin(&op, from*time.Millisecond)
	r.Answer(outcome, to*time.Millisecond)
	return r
}

func value(version object.Version, json string) object.Value {
	return object.Value{Version: version, JSON: []byte(json)}
}

func read(from, to time.Duration, key object.Key, version object.Version, json string) Record {
	return record(from, to, object.Operation{Keys: []object.Key{key}}, object.Outcome{Got: []object.Value{value(version, json)}})
}

func put(from, to time.Duration, key object.Key, version object.Version, json string) Record {
	op := object.Operation{Keys: []object.Key{key}, Writes: 1, Txn: &object.Txn{Put: []object.Put{{Value: []byte(json)}}}}
	return record(from, to, op, object.Outcome{Versions: versions{version}})
}

func remove(from, to time.Duration, key object.Key) Record { return put(from, to, key, 0, "") }

// add sets the first writes keys to one more than the sum of all, plus their position.
func add(from, to time.Duration, keys string, writes uint8, sum string, after ...object.Version) Record {
	op := object.Operation{Writes: writes, Call: &object.Call{Module: "test", Function: "add", Args: []byte("1")}}
	for _, key := range strings.Fields(keys) {
		op.Keys = append(op.Keys, object.Key(key))
	}
	return record(from, to, op, object.Outcome{Result: []byte(sum), Versions: after})
}

func ending(status object.Status, r Record) Record {
	r.Outcome = object.Outcome{Status: status}
	return r
}

func changed(r Record, change func(*Record)) Record {
	change(&r)
	return r
}

func rejected(r Record, demanded object.Version) Record {
	r.Op.Txn.If = []object.Condition{{Version: demanded}}
	r.Outcome.Status = object.ConditionFailed
	return r
}

// resent makes a second record of an operation, with another answer.
func resent(first, second Record) Record {
	second.Op.ID = first.Op.ID
	return second
}

// Each story follows the creation of a = 10 and b = 20. It is legal with honest
// at its end, and has the fault in its name with doctored there instead.
var stories = []struct {
	name             string
	start            []Record
	honest, doctored Record
	kind             Kind
	says             string
}{
	{
		name:   "stale read",
		start:  []Record{put(10, 20, "a", 2, "11")},
		honest: read(20, 30, "a", 1, "10"), doctored: read(21, 30, "a", 1, "10"),
		kind: Cycle, says: "answered 1ms before",
	}, {
		name:   "read from the future",
		start:  []Record{put(20, 30, "a", 2, "11")},
		honest: read(10, 20, "a", 2, "11"), doctored: read(10, 19, "a", 2, "11"),
		kind: Cycle, says: "it made version 2 of a",
	}, {
		name:   "half of an operation seen",
		start:  []Record{add(10, 90, "a b", 2, "30", 2, 2), read(20, 30, "a", 2, "31")},
		honest: read(40, 50, "b", 2, "32"), doctored: read(40, 50, "b", 1, "20"),
		kind: Cycle, says: "these 3 operations",
	}, {
		name:   "write skew",
		start:  []Record{add(10, 20, "a b", 1, "30", 2, 1)},
		honest: add(11, 20, "b a", 1, "51", 2, 2), doctored: add(11, 20, "b a", 1, "30", 2, 1),
		kind: Cycle, says: "it left b at version 1 and that at 2",
	}, {
		name:   "acknowledged write lost",
		start:  []Record{put(10, 20, "a", 2, "11")},
		honest: put(30, 40, "a", 3, "12"), doctored: put(30, 40, "a", 2, "12"),
		kind: Fork, says: "version 2 of a",
	}, {
		name:   "one of two concurrent calls lost",
		start:  []Record{add(10, 20, "a", 1, "10", 2)},
		honest: add(11, 20, "a", 1, "11", 3), doctored: add(11, 20, "a", 1, "10", 2),
		kind: Mismatch, says: "result 11",
	}, {
		name:   "applied twice, then read",
		start:  []Record{add(10, 20, "a", 1, "10", 2)},
		honest: read(30, 40, "a", 2, "11"), doctored: read(30, 40, "a", 3, "12"),
		kind: Phantom, says: "no operation made version 3 of a",
	}, {
		name:   "applied twice, answered once",
		honest: add(10, 20, "a", 1, "10", 2), doctored: add(10, 20, "a", 1, "11", 3),
		kind: Phantom, says: "jumps from version 1 to 3",
	}, {
		name:   "unknown outcome applied twice",
		start:  []Record{ending(object.TooOld, add(10, 20, "a", 1, ""))},
		honest: read(30, 40, "a", 2, "11"), doctored: read(30, 40, "a", 3, "12"),
		kind: NoOrder, says: "finds a at version 2",
	}, {
		name:   "unknown outcome applied in part",
		start:  []Record{ending(object.TimedOut, add(10, 20, "a b", 2, "")), read(30, 40, "a", 2, "31")},
		honest: read(50, 60, "b", 2, "32"), doctored: read(50, 60, "b", 1, "20"),
		kind: NoOrder,
	}, {
		name:   "unknown outcome seen before it was sent",
		start:  []Record{ending(object.TimedOut, put(20, 30, "c", 0, "5"))},
		honest: read(10, 25, "c", 7, "5"), doctored: read(10, 15, "c", 7, "5"),
		kind: NoOrder, says: "finds c absent",
	}, {
		name:   "refused operation took effect",
		start:  []Record{read(30, 40, "a", 2, "11")},
		honest: ending(object.TimedOut, put(10, 20, "a", 0, "11")), doctored: ending(object.Unavailable, put(10, 20, "a", 0, "11")),
		kind: Phantom, says: "a suspect, refused",
	}, {
		name:   "rejected operation took effect",
		start:  []Record{rejected(put(10, 20, "a", 1, "11"), 9)},
		honest: read(30, 40, "a", 1, "10"), doctored: read(30, 40, "a", 2, "11"),
		kind: Phantom, says: "a suspect, rejected",
	}, {
		name:   "rejected operation left a value",
		start:  []Record{rejected(put(10, 20, "a", 1, "11"), 9)},
		honest: read(30, 40, "a", 1, "10"), doctored: read(30, 40, "a", 1, "11"),
		kind: Mismatch, says: "version 1 = 10",
	}, {
		name:   "rejected without reason",
		honest: rejected(put(10, 20, "a", 1, "11"), 9), doctored: rejected(put(10, 20, "a", 1, "11"), 1),
		kind: Mismatch, says: "its replay succeeded",
	}, {
		name:   "wrong value behind a digest",
		honest: changed(read(10, 20, "a", 1, " 10"), (*Record).Shrink), doctored: changed(read(10, 20, "a", 1, "11"), (*Record).Shrink),
		kind: Mismatch, says: "digest",
	}, {
		name:   "wrong result",
		honest: add(10, 20, "a b", 1, "30", 2, 1), doctored: add(10, 20, "a b", 1, "31", 2, 1),
		kind: Mismatch, says: "result 30",
	}, {
		name:   "existing key not found",
		honest: read(1, 20, "a", 0, ""), doctored: read(10, 20, "a", 0, ""),
		kind: Cycle, says: "it left a at version 0",
	}, {
		name:   "recreated key not found",
		start:  []Record{remove(10, 20, "a"), put(30, 40, "a", 8, "5")},
		honest: read(35, 60, "a", 0, ""), doctored: read(50, 60, "a", 0, ""),
		kind: NoOrder, says: "read of [a]",
	}, {
		name:   "deleted key returns",
		start:  []Record{remove(10, 20, "a")},
		honest: read(15, 40, "a", 1, "10"), doctored: read(30, 40, "a", 1, "10"),
		kind: NoOrder, says: "and yet live on until\n      read of [a]",
	}, {
		name:   "version reused after deletion",
		start:  []Record{remove(10, 20, "a")},
		honest: put(30, 40, "a", 3, "5"), doctored: put(30, 40, "a", 1, "5"),
		kind: Fork,
	}, {
		name:   "duplicate answered differently",
		start:  []Record{add(10, 20, "a", 1, "10", 2)},
		honest: resent(add(10, 20, "", 1, ""), add(30, 40, "a", 1, "10", 2)), doctored: resent(add(10, 20, "", 1, ""), add(30, 40, "a", 1, "11", 3)),
		kind: Disagreement, says: "result 11",
	}, {
		name:     "simultaneous duplicate answered differently",
		honest:   changed(put(10, 20, "a", 2, "5"), func(r *Record) { r.Answer(object.Outcome{Versions: versions{2}}, time.Second) }),
		doctored: changed(put(10, 20, "a", 2, "5"), func(r *Record) { r.Answer(object.Outcome{Versions: versions{3}}, time.Second) }),
		kind:     Disagreement,
	}, {
		name:   "answer without versions",
		honest: add(10, 20, "a", 1, "10", 2), doctored: add(10, 20, "a", 1, "10"),
		kind: Malformed,
	},
}

func TestCatchesEachFault(t *testing.T) {
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			history := func(last Record) []Record {
				return append([]Record{put(0, 1, "a", 1, "10"), put(0, 2, "b", 1, "20"), last}, story.start...)
			}
			if report := Check(history(story.honest), testOptions); !report.OK() {
				t.Fatalf("false alarm: %v", report.Violations)
			}
			report := Check(history(story.doctored), testOptions)
			if report.OK() {
				t.Fatal("not caught")
			}
			first := report.Violations[0]
			t.Log(first)
			if first.Kind != story.kind || !strings.Contains(first.Message, story.says) {
				t.Errorf("want %q, saying %q", story.kind, story.says)
			}
			if !serializable(history(story.honest), testOptions) || serializable(history(story.doctored), testOptions) {
				t.Error("the exhaustive search disagrees")
			}
		})
	}
}

func TestUncertaintyExcusesOnlySoMuch(t *testing.T) {
	history := []Record{put(0, 1, "a", 1, "10"), put(10, 20, "a", 2, "11"), read(25, 30, "a", 1, "10")}
	for uncertainty, want := range map[time.Duration]bool{5 * time.Millisecond: true, 5*time.Millisecond - 1: false} {
		if got := Check(history, Options{Uncertainty: uncertainty}).OK(); got != want {
			t.Errorf("with an uncertainty of %v, OK is %v", uncertainty, got)
		}
	}
}

func TestCountsOperationsAndNotAttempts(t *testing.T) {
	first := ending(object.TimedOut, put(0, 1, "a", 0, "10"))
	report := Check([]Record{
		first, resent(first, put(5, 6, "a", 1, "10")), read(2, 3, "a", 1, "10"),
		ending(object.TooOld, put(7, 8, "a", 0, "11")), ending(object.Overloaded, put(8, 9, "a", 0, "12")),
	}, Options{})
	if !report.OK() || report.Checked != 4 || report.Unknown != 1 {
		t.Errorf("got %+v, want OK with 4 checked and 1 unknown", report)
	}
}

func TestAttemptsInDifferentPartsAreOneOperation(t *testing.T) {
	first := ending(object.TimedOut, put(10, 11, "a", 0, "11"))
	check := func(records ...Record) *Report {
		var parts []*Part
		for i := range records {
			parts = append(parts, NewPart(Options{}))
			parts[i].Add(&records[i])
		}
		return Merge(parts...).Check()
	}
	history := []Record{put(0, 1, "b", 1, "20"), put(0, 2, "a", 1, "10"), first, read(20, 30, "a", 2, "11"), resent(first, put(50, 60, "a", 2, "11"))}
	if report := check(history...); !report.OK() || report.Checked != 4 || report.Unknown != 0 {
		t.Errorf("got %+v, want OK with 4 checked and none unknown", report)
	}
	if report := check(append(history, resent(first, put(70, 80, "a", 3, "11")))...); report.OK() || report.Violations[0].Kind != Disagreement {
		t.Errorf("got %v, want a disagreement", report.Violations)
	}
}

func TestTooFewUnknownOutcomesForAGap(t *testing.T) {
	history := []Record{put(0, 1, "a", 1, "0"), read(90, 99, "a", 22, "1"), ending(object.TimedOut, put(100, 110, "a", 0, "1"))}
	for i := range time.Duration(20) {
		history = append(history, ending(object.TimedOut, put(10+i, 50, "a", 0, "1")))
	}
	if report := Check(history, Options{}); report.OK() || !strings.Contains(report.Violations[0].Message, "21 versions of a") {
		t.Errorf("got %v", report.Violations)
	}
}

func TestAWrongValueIsProvedWithoutTryingEveryOrder(t *testing.T) {
	history := []Record{put(0, 1, "a", 1, "0"), read(60, 70, "a", 21, "20"), add(80, 90, "a", 1, "21", 22)}
	for i := range time.Duration(20) {
		history = append(history, ending(object.TooOld, add(10+i, 50, "a", 1, "")))
	}
	report := Check(history, Options{Call: testCall, CallsUpdate: true, Patience: 1000})
	if report.OK() || report.Violations[0].Kind != Mismatch {
		t.Errorf("got %v", report.Violations)
	}
}

func TestGivingUpIsNotSuccess(t *testing.T) {
	history := []Record{put(0, 1, "a", 1, "0"), read(90, 99, "a", 21, "-1")}
	for i := range time.Duration(20) {
		history = append(history, ending(object.TooOld, add(10+i, 50, "a", 1, "")))
	}
	if report := Check(history, Options{Call: testCall, Patience: 1000}); report.OK() || report.Violations[0].Kind != Undecided {
		t.Errorf("got %v", report.Violations)
	}
}
