# Bug 147: a procedure could not read a long list of very small or large floats

State: fixed

Found by: a tester of the clients

**How it showed.** A call that read 30,000 floats like `1e-310` or `1e308` ran out of steps, though a call could write them.

**Cause.** Go parses a subnormal float very slowly, and the meter charged for that. It charged the same for all beyond 2^±1000, which are quick.

**Fix.** A subnormal of up to 19 digits is found by one division (`procedure/subnormal.go`), for 48 steps. Other short floats cost nothing extra. Every float that a call can compute is among those.

**Tests.** `TestTheLargestValueOfEachShapeCanBeReadAndChanged`, `TestSubnormalsAreParsedAsStrconvDoes`.

**Cost.** A second way to parse a float. Thousands of extreme numbers with over 19 digits, which only a client can write, still run out of steps.
