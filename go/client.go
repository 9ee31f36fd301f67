// Package sheaf looks up embedding vectors in a Sheaf cluster, through its C library.
//
// Share one [Client] between all goroutines. However many lookups wait, they hold few threads.
package sheaf

// #cgo pkg-config: sheaf
// #include <sheaf/sheaf.h>
// #include <stdlib.h>
import "C"

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"math"
	"os"
	"runtime"
	"runtime/cgo"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// Options are those of [Connect]. Zero is the default of each.
type Options struct {
	Model      string // the one model that it reads; "default"
	Direct     bool   // only call the shard nodes; otherwise the configured path
	Threads    uint32 // of the library; 1
	MinVersion uint64 // the first floor
}

// A Client reads one model's newest version. A lookup never gets an older version than one that the same
// client returned before it began.
type Client struct {
	Reader
}

// A Reader is a [Client], or one of its snapshots.
type Reader struct {
	connection *connection
	exact      *uint64 // nil for the newest version
}

type connection struct {
	open    context.Context // ends as Close begins
	endOpen context.CancelFunc

	inUse  sync.RWMutex // guards handle
	handle *C.sheaf_client
	floor  atomic.Uint64 // follows the library's, and outlives it

	maxBlocking int64
	describing  chan struct{} // one element for each description under way

	// The library writes each finished lookup's ticket here. Calling into Go would make its thread wait for
	// the scheduler and the collector, with every other lookup behind it.
	finished   *os.File
	finishedFD C.int
}

// Connect returns once lookups can be sent. cluster is a client configuration file, or the folder of a local
// cluster. If ctx has no deadline, it waits for 10 s at most.
func Connect(ctx context.Context, cluster string, options Options) (*Client, error) {
	if err := checkNames(cluster, options.Model); err != nil {
		return nil, err
	}
	timeout, err := timeLeft(ctx, time.Millisecond)
	if err != nil {
		return nil, err
	}
	asked := C.sheaf_options{
		cluster:            C.CString(cluster),
		direct:             C.bool(options.Direct),
		threads:            C.uint32_t(options.Threads),
		connect_timeout_ms: C.uint32_t(min(timeout, math.MaxUint32)),
		min_version:        C.uint64_t(options.MinVersion),
		canceller:          C.sheaf_canceller_new(),
	}
	defer C.free(unsafe.Pointer(asked.cluster))
	if asked.canceller == nil {
		return nil, outOfMemory()
	}
	defer C.sheaf_canceller_free(asked.canceller)
	if options.Model != "" {
		asked.model = C.CString(options.Model)
		defer C.free(unsafe.Pointer(asked.model))
	}

	unwatch := watch(ctx, asked.canceller)
	var handle *C.sheaf_client
	var failure C.sheaf_error
	code := C.sheaf_connect(&asked, &handle, &failure)
	unwatch()
	if code == C.SHEAF_CANCELLED && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if code != C.SHEAF_OK {
		return nil, errorOf(&failure)
	}

	tickets, finished, err := os.Pipe()
	if err != nil {
		C.sheaf_close(handle)
		return nil, &Error{ErrNoSpace, err.Error()}
	}
	go wakeLookups(tickets)
	opened := &connection{
		handle:      handle,
		maxBlocking: int64(runtime.GOMAXPROCS(0) / 4),
		describing:  make(chan struct{}, maxDescriptions),
		finished:    finished,
		finishedFD:  C.int(finished.Fd()),
	}
	opened.open, opened.endOpen = context.WithCancel(context.Background())
	opened.floor.Store(options.MinVersion)
	return &Client{Reader{connection: opened}}, nil
}

func wakeLookups(tickets *os.File) {
	defer tickets.Close()
	buffered := bufio.NewReader(tickets)
	var ticket [8]byte
	for {
		if _, err := io.ReadFull(buffered, ticket[:]); err != nil {
			return
		}
		close(cgo.Handle(binary.NativeEndian.Uint64(ticket[:])).Value().(chan struct{}))
	}
}

// timeLeft gives the units until the deadline, rounded up, or 0 if there is none.
func timeLeft(ctx context.Context, unit time.Duration) (int64, error) {
	deadline, has := ctx.Deadline()
	if !has {
		return 0, ctx.Err()
	}
	return int64(max(time.Until(deadline), 0)/unit) + 1, ctx.Err()
}

// watch passes on the end of ctx, until unwatch has returned. At a deadline the library ends the call by itself,
// with a partial answer or the name of the late server.
func watch(ctx context.Context, canceller *C.sheaf_canceller) (unwatch func()) {
	ended := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		if ctx.Err() != context.DeadlineExceeded {
			briefly(func() { C.sheaf_cancel(canceller) })
		}
		close(ended)
	})
	return func() {
		if !stop() {
			<-ended
		}
	}
}

// Close ends the lookups in flight with [ErrClosed], those of snapshots too. It first waits for descriptions
// that are under way. It may be called again, and its error is always nil.
func (c *Client) Close() error {
	own := c.connection
	own.endOpen()
	own.inUse.Lock()
	defer own.inUse.Unlock()
	if own.handle != nil {
		C.sheaf_close(own.handle)
		own.handle = nil
		own.finished.Close()
	}
	return nil
}

// Floor is the newest version that the client has returned or described. Give it to another as [Options.MinVersion].
func (c *Client) Floor() uint64 { return c.connection.floor.Load() }

// Snapshot reads exactly that version while it is retained, and leaves the floor alone.
func (c *Client) Snapshot(version uint64) *Reader { return &Reader{c.connection, &version} }

func (c *connection) raiseFloor(version uint64) {
	for old := c.floor.Load(); old < version && !c.floor.CompareAndSwap(old, version); {
		old = c.floor.Load()
	}
}

// use keeps the client open while call runs.
func (r *Reader) use(call func(*C.sheaf_client)) error {
	own := r.connection
	if own.open.Err() != nil { // without waiting behind Close
		return ErrClosed
	}
	own.inUse.RLock()
	defer own.inUse.RUnlock()
	handle := own.handle
	if handle == nil {
		return ErrClosed
	}
	if r.exact != nil {
		briefly(func() { handle = C.sheaf_snapshot(handle, C.uint64_t(*r.exact)) })
		defer briefly(func() { C.sheaf_close(handle) })
	}
	call(handle)
	return nil
}
