package recovery

// namesPerTick bounds the work on a list of names in one round of the core, during which a leader sends no heartbeat.
// It is not scaled, since at a few names a tick a recovery would take minutes.
const namesPerTick = 16 << 10

// steps is a queue of tasks, which are done in order and a little at a time.
type steps struct {
	tasks []func() (more bool) // each call deals with one name, or spends more
	spent int
}

func (s *steps) busy() bool { return len(s.tasks) > 0 }

// run does one tick's work.
func (s *steps) run() {
	for s.spent = 0; s.busy() && s.spent < namesPerTick; s.spent++ {
		if !s.tasks[0]() {
			s.tasks[0] = nil
			s.tasks = s.tasks[1:]
		}
	}
}

// repeat adds a task that is called until it returns false.
func (s *steps) repeat(task func() (more bool)) { s.tasks = append(s.tasks, task) }

// until adds a task that takes steps until it is done.
func (s *steps) until(done func() bool, step func()) {
	s.repeat(func() bool {
		if done() {
			return false
		}
		step()
		return true
	})
}

// then adds a task of one step.
func (s *steps) then(task func()) {
	s.repeat(func() bool {
		task()
		return false
	})
}

// each adds a task with a step for each item.
func each[T any](s *steps, items []T, do func(T)) {
	s.until(func() bool { return len(items) == 0 }, func() {
		do(items[0])
		items = items[1:]
	})
}
