// Package story tells what the core does in one situation after another, on the
// simulator. Random seeds find what nobody thought of; each story here pins down
// one thing that somebody did. Those that need only a client are text files in
// testdata. Those that pick out single messages are Go. The harness is
// internal/sim/story. Stories that test one package are beside it, in *_story_test.go.
package story
