package sheaf

// #include <sheaf/sheaf.h>
// #include <stdlib.h>
import "C"

import (
	"cmp"
	"context"
	"unsafe"
)

// Each holds a thread, and Go ends a process that has 10,000.
const maxDescriptions = 64

// A Version is the one that a lookup would read now.
type Version struct {
	Number  uint64
	InDoubt bool // see [Result]
}

// A Table describes one table of a version.
type Table struct {
	Shape
	Rows    uint64
	InDoubt bool // see [Result]
}

// Metadata is something that a version's publisher said.
type Metadata struct {
	Value   string
	Version uint64
	InDoubt bool // see [Result]
}

// Version asks the cluster. Later calls read or describe no older version.
func (r *Reader) Version(ctx context.Context) (Version, error) {
	return describe(ctx, r, "", func(handle *C.sheaf_client, _ *C.char, failure *C.sheaf_error) Version {
		var number C.uint64_t
		var inDoubt C.bool
		C.sheaf_describe_version(handle, &number, &inDoubt, failure)
		return Version{uint64(number), bool(inDoubt)}
	})
}

// Table describes a table of the version that a lookup would read now, for sizing buffers.
func (r *Reader) Table(ctx context.Context, name string) (Table, error) {
	return describe(ctx, r, name, func(handle *C.sheaf_client, name *C.char, failure *C.sheaf_error) Table {
		var shape C.sheaf_shape
		var rows C.uint64_t
		var inDoubt C.bool
		C.sheaf_describe_table_marked(handle, name, &shape, &rows, &inDoubt, failure)
		return Table{shapeOf(shape), uint64(rows), bool(inDoubt)}
	})
}

// Metadata gives key's value in the version that a lookup would read now, or [ErrNotFound].
func (r *Reader) Metadata(ctx context.Context, key string) (Metadata, error) {
	return describe(ctx, r, key, func(handle *C.sheaf_client, key *C.char, failure *C.sheaf_error) Metadata {
		var value [C.SHEAF_METADATA_BYTES]C.char
		var version C.uint64_t
		var inDoubt C.bool
		C.sheaf_metadata_marked(handle, key, &value[0], C.size_t(len(value)), &version, &inDoubt, failure)
		return Metadata{C.GoString(&value[0]), uint64(version), bool(inDoubt)}
	})
}

// SourceFloor is the floor as "CLUSTER:N", which on a mirror's copy names the source's version.
func (c *Client) SourceFloor(ctx context.Context) (string, error) {
	return describe(ctx, &c.Reader, "", func(handle *C.sheaf_client, _ *C.char, failure *C.sheaf_error) string {
		var floor [C.SHEAF_MESSAGE_BYTES]C.char
		C.sheaf_source_floor(handle, &floor[0], C.size_t(len(floor)), failure)
		return C.GoString(&floor[0])
	})
}

// RequireSource is for failing over: later lookups get that version's content or a newer one, or
// [ErrVersionUnavailable].
func (c *Client) RequireSource(ctx context.Context, floor string) error {
	_, err := describe(ctx, &c.Reader, floor, func(handle *C.sheaf_client, floor *C.char, failure *C.sheaf_error) C.sheaf_code {
		return C.sheaf_require_source(handle, floor, failure)
	})
	return err
}

// A description cannot be cancelled, and ends within seconds, so ctx only ends the wait for it.
func describe[T any](
	ctx context.Context, r *Reader, name string, ask func(*C.sheaf_client, *C.char, *C.sheaf_error) T,
) (T, error) {
	var none, answer T
	err := cmp.Or(ctx.Err(), checkNames(name))
	if err != nil {
		return none, err
	}
	select {
	case r.connection.describing <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		defer func() { <-r.connection.describing }()
		text := C.CString(name)
		defer C.free(unsafe.Pointer(text))
		var failure C.sheaf_error
		closed := r.use(func(handle *C.sheaf_client) {
			answer = ask(handle, text, &failure)
			r.connection.raiseFloor(uint64(C.sheaf_floor(handle)))
		})
		done <- cmp.Or(closed, errorOf(&failure))
	}()
	select {
	case err := <-done:
		return answer, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
