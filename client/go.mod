module github.com/halden-market/fletch/client

go 1.26

require github.com/google/uuid v1.6.0
