package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const module = "sums"

// edition is one text of the module. Each computes something else, and says in every
// outcome which it is, so that the checker can replay a call with the code that ran it.
type edition struct {
	number   int
	add      string // the name of that function
	noSpread bool
}

var firstEdition = edition{add: "add"}

func (e edition) has(function string) bool {
	return function == e.add || function == "spread" && !e.noSpread
}

func (e edition) source() string {
	text := fmt.Sprintf(`EDITION = %d

def number(o):
    return o.value[1] if type(o.value) == "list" else o.value or 0

def store(o, n):
    if type(o.value) == "list":
        o.value[1] = n
    else:
        o.value = n

def %s(objects, amount):
    for _ in range(150):  # long enough to be stopped by the clock
        pass
    total = amount
    for o in objects:
        total += number(o)
    store(objects[0], number(objects[0]) + 1 + (total + EDITION) %% 1000)
    return [EDITION, total]
`, e.number, e.add)
	if e.noSpread {
		return text
	}
	return text + `
priority("spread", "high")

def spread(objects, writes):
    if (number(objects[0]) + EDITION) % 5 == 0 or objects[0].value == None:
        reject("nothing to spread in edition %d" % EDITION)
    for o in objects[:writes]:
        if o.value != None:
            store(o, number(o) + 1)
    return [EDITION, objects[-1].version]
`
}

// run is a model of the procedures for the checker, which so shares no code with the interpreter.
func (e edition) run(op *object.Operation, values []object.Value) (effects object.Effects) {
	put := func(i int, n int64) {
		before, _, after := parseValue(values[i].JSON)
		effects.Puts = append(effects.Puts, object.Put{Key: uint8(i), Value: slices.Concat(before, strconv.AppendInt(nil, n, 10), after)})
	}
	number := func(json []byte) int64 {
		_, n, _ := parseValue(json)
		return n
	}
	first := number(values[0].JSON)
	switch {
	case !e.has(op.Call.Function):
		effects.Outcome.Status = object.Rejected
	case op.Call.Function == e.add:
		total := number(op.Call.Args)
		for _, v := range values {
			total += number(v.JSON)
		}
		put(0, first+1+(total+int64(e.number))%1000)
		effects.Outcome.Result = fmt.Appendf(nil, "[%d,%d]", e.number, total)
	case (first+int64(e.number))%5 == 0 || values[0].Version == 0:
		effects.Outcome.Status = object.Rejected
	default:
		for i, v := range values[:op.Writes] {
			if v.Version != 0 {
				put(i, number(v.JSON)+1)
			}
		}
		effects.Outcome.Result = fmt.Appendf(nil, "[%d,%d]", e.number, values[len(values)-1].Version)
	}
	return effects
}

// parseValue splits a value, which is a number alone or one between two strings in a list.
func parseValue(json []byte) (before []byte, n int64, after []byte) {
	start, end := 0, len(json)
	if bytes.HasPrefix(json, []byte("[")) {
		start, end = bytes.IndexByte(json, ',')+1, bytes.LastIndexByte(json, ',')
	}
	n, _ = strconv.ParseInt(string(json[start:end]), 10, 64)
	return json[:start], n, json[end:]
}

// deploys has every edition that a client has asked for, whether or not it took effect.
type deploys struct {
	editions []edition // by number
	// versions has the module's version in the atlas, for the editions that have been seen in one.
	versions map[int]uint64
}

func newDeploys() deploys {
	return deploys{editions: []edition{firstEdition}, versions: map[int]uint64{}}
}

// next makes a new edition, which with renames may lack functions that others have.
func (ds *deploys) next(d rng, renames bool) edition {
	e := edition{number: len(ds.editions), add: "add"}
	if renames {
		e.add, e.noSpread = pick(d, "add", "increase"), d.chance(0.3)
	}
	ds.editions = append(ds.editions, e)
	return e
}

// in finds the edition that an atlas has.
func (ds *deploys) in(a *atlas.Atlas) edition {
	deployed := a.Module(module)
	if deployed == nil {
		return firstEdition
	}
	line, _, _ := strings.Cut(strings.TrimPrefix(deployed.Source, "EDITION = "), "\n")
	number, _ := strconv.Atoi(line)
	ds.versions[number] = deployed.Version
	return ds.editions[number]
}

// lacking finds an edition without a function.
func (ds *deploys) lacking(function string) (e edition, found bool) {
	i := slices.IndexFunc(ds.editions, func(e edition) bool { return !e.has(function) })
	if i < 0 {
		return e, false
	}
	return ds.editions[i], true
}

// named finds the edition that an outcome says it came from.
func (ds *deploys) named(outcome object.Outcome) (e edition, found bool) {
	text, _, _ := strings.Cut(strings.TrimPrefix(string(outcome.Result), "["), ",")
	if outcome.Status != object.Succeeded {
		text = strings.TrimPrefix(outcome.Detail, "nothing to spread in edition ")
	}
	number, err := strconv.Atoi(text)
	if err != nil || number < 0 || number >= len(ds.editions) {
		return e, false
	}
	return ds.editions[number], true
}

// behind finds an edition that can have given a call its outcome. One that names none
// must have met a module without its function.
func (ds *deploys) behind(call *object.Call, outcome object.Outcome) edition {
	if e, found := ds.named(outcome); found {
		return e
	}
	if e, found := ds.lacking(call.Function); found && strings.Contains(outcome.Detail, "no procedure") {
		return e
	}
	return firstEdition
}
