package scenario

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strconv"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// database is a PostgreSQL that goes with its scenario.
type database struct {
	*rig.Postgres
	run *Run
}

func (r *Run) startDatabase() database {
	server, err := rig.NewPostgres(r.Postgres)
	r.cleanup(server.Close)
	r.must(err)
	db := database{server, r}
	db.start()
	return db
}

func (db database) start() {
	db.run.must(db.Start())
	db.run.need(db.run.until(patience, db.Ready), "PostgreSQL does not start")
}

// crash returns once it is back.
func (db database) crash() {
	db.Crash()
	db.start()
}

// feedTable keeps a table of a load's objects, whose follower is killed and whose database crashes, in bad weather.
// Another consumer reads the key of each change the moment that it has that.
func feedTable(r *Run) {
	db, c := r.startDatabase(), r.start(size(4, 2))
	c.admin("PUT", "/v1/feeds/all", `{"prefix":""}`)
	c.startLoad(100)
	follow := func(d time.Duration, flags ...string) record.Answer {
		return exit(c.CommandFor(d, c.first(), append([]string{"feed", "follow", "all", "--to", db.URL(), "--table", "copy", "--url", c.urls()}, flags...)...))
	}
	var reads sync.WaitGroup
	r.cleanup(reads.Wait)
	eager := c.consumer("FEED-1", "all", from("oldest"))
	stops := []func(){
		c.meanwhile(0, func() { follow(100*time.Millisecond + rand.N(4*time.Second)) }),
		c.meanwhile(time.Millisecond, func() {
			had := len(eager.Pages)
			if eager.turn(false); len(eager.Pages) > had {
				changes := eager.Pages[had].Changes
				for _, change := range changes[max(0, len(changes)-8):] {
					reads.Go(func() { c.Try(load.Get(change.Key), rig.Any(c.Members()), time.Second) })
				}
			}
		}),
	}
	for range 3 {
		c.weather(8 * time.Second)
		db.crash()
	}
	c.becomesWhole("the weather")
	load.Each(stops, len(stops), func(stop func()) { stop() })
	c.mustFinish()
	c.noteReadings(eager.end())

	c.demand("FEED-8", "fletch feed follow --until-caught-up", follow(recovery, "--until-caught-up"), 0)
	rows, err := db.Query("SELECT key, version, value FROM copy")
	r.must(err)
	all := listed[record.State](c, "")
	r.Check("FEED-8", len(rows) == len(all), "the table has %d rows, and the cluster %d objects", len(rows), len(all))
	for _, row := range rows {
		var state record.State
		state.Version, _ = strconv.ParseInt(row[1], 10, 64)
		err := json.Unmarshal([]byte(row[2]), &state.Value)
		r.Check("FEED-8", err == nil && reflect.DeepEqual(state, all[row[0]]), "the table has %v, and the cluster %s", row, load.JSON(all[row[0]]))
	}
}
