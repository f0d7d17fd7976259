// Package planted lets a test make the product panic. Only the builds of test/mutants call it.
package planted

// At is called with the name of each function into which the call was put, and with what that works on.
var At = func(string, ...any) {}
