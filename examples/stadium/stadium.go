// Package stadium is an example of a procedure that finds its keys: it sells the best seats of many blocks.
package stadium

import _ "embed"

// Module is the name under which to deploy Source.
const Module = "stadium"

// Source is the module's Starlark source.
//
//go:embed stadium.star
var Source string
