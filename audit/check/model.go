package check

import (
	"encoding/json"
	"strings"

	"fletchaudit/record"
)

// model is load/audit.star again. It returns what a call writes (nil deletes), or false if it rejects.
func model(op *record.Op, read func(key string) json.RawMessage) (map[string]*record.Value, bool) {
	args := op.Request.Args
	in := make([]record.Value, len(args.Roles))
	for i, key := range args.Roles {
		_ = json.Unmarshal(read(key), &in[i]) // An absent key counts as zero.
	}
	out := map[string]*record.Value{}
	put := func(role int, n int64, log ...int) {
		out[args.Roles[role]] = &record.Value{By: args.Op, N: n, Log: log}
	}
	switch _, function, _ := strings.Cut(op.Name, "."); function {
	case "transfer":
		put(0, in[0].N-args.Amount)
		put(1, in[1].N+args.Amount)
		return out, in[0].N >= args.Amount
	case "seat":
		put(0, in[0].N+in[3].N)
		put(1, in[1].N-1)
		put(2, in[2].N+1)
		return out, in[1].N > 0
	case "append":
		for i, list := range in {
			put(i, list.N+1, append(list.Log[max(0, len(list.Log)-15):], args.Op)...)
		}
	case "overtake":
		put(0, max(in[0].N, in[1].N)+1)
	case "move":
		full := 0
		if in[0].Log == nil {
			full = 1
		}
		put(1-full, in[full].N+1)
		out[args.Roles[full]] = nil
	}
	return out, true
}
