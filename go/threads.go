package sheaf

import "runtime"

// One element for each goroutine in briefly. It is for all clients, since they share the scheduler.
var inC = make(chan struct{}, max(4, runtime.NumCPU()))

// briefly runs a lookup's calls into C that wait for no answer. They may still wait for a lock, of the library or
// of malloc. For each that does, Go would start a thread, which would take the next goroutine to the same lock.
func briefly(calls func()) {
	inC <- struct{}{}
	defer func() { <-inC }()
	calls()
}
