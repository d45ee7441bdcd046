module fletchaudit

go 1.26.8

require (
	github.com/anishathalye/porcupine v1.3.1
	github.com/google/uuid v1.6.0
	golang.org/x/sync v0.25.0
)
