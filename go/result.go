package sheaf

// #include <sheaf/sheaf.h>
import "C"

import (
	"time"
	"unsafe"
)

// An ElementType says what a row's bytes mean. They are little-endian.
type ElementType int

const (
	Float32     ElementType = C.SHEAF_FLOAT32
	Float16     ElementType = C.SHEAF_FLOAT16
	Bfloat16    ElementType = C.SHEAF_BFLOAT16
	Int8        ElementType = C.SHEAF_INT8
	Uint8       ElementType = C.SHEAF_UINT8
	Int8Rowwise ElementType = C.SHEAF_INT8_ROWWISE // quantised, with a scale and a bias in each row
	Int4Rowwise ElementType = C.SHEAF_INT4_ROWWISE
)

// A Shape is that of a table's rows. A new version can change it.
type Shape struct {
	Dim      int
	Type     ElementType
	RowBytes int
}

// A Status is that of an ID or a bag. Unless it is Found, the row or vector is zeros.
type Status uint8

const (
	Found       Status = C.SHEAF_ROW_FOUND
	Missing     Status = C.SHEAF_ROW_MISSING
	Unavailable Status = C.SHEAF_ROW_UNAVAILABLE // only with [Request.AllowPartial]
)

// A Result is what a lookup found.
type Result struct {
	Version  uint64 // the one version that every row comes from
	Complete bool   // false if some ID is Unavailable
	InDoubt  bool   // no server under lease confirmed the version, so it may be stale or removed
	Features []FeatureResult
	Timing   *Timing // only with [Request.Timing]
}

// A FeatureResult is one feature's part of a [Result].
type FeatureResult struct {
	Shape
	Statuses    []Status  // one for each ID
	Rows        []byte    // unless pooled: its part of [Output.Rows]
	Vectors     []float32 // if pooled: its part of [Output.Vectors]
	BagStatuses []Status  // one for each bag
}

// Timing says where a lookup's time went.
type Timing struct {
	Total        time.Duration
	Queued       time.Duration // of that, in this process before its calls left
	ServerQueued time.Duration // and in the queues of the servers behind the last reply
	SlowestPeer  string        // the router or node that it waited for longest, if any
	Hedges       int           // further peers that its calls went to
	CachedIDs    int           // answered by a hot cache
}

// Dequantize writes Dim floats for each of the feature's Rows, of any element type.
func (f *FeatureResult) Dequantize(values []float32) error {
	if len(f.Rows) == 0 {
		return nil
	}
	if len(values) == 0 {
		return invalid("there is no room for the values")
	}
	shape := C.sheaf_shape{C.uint32_t(f.Dim), C.sheaf_element_type(f.Type), C.uint32_t(f.RowBytes)}
	var failure C.sheaf_error
	// In this form, cgo accepts a slice of an array in a structure that also holds pointers.
	C.sheaf_dequantize(&shape, unsafe.Pointer(&f.Rows[0]), C.size_t(len(f.Rows)),
		(*C.float)(&values[0]), C.size_t(len(values)), &failure)
	return errorOf(&failure)
}

func shapeOf(shape C.sheaf_shape) Shape {
	return Shape{int(shape.dim), ElementType(shape._type), int(shape.row_bytes)}
}

func timingOf(timing *C.sheaf_timing) *Timing {
	return &Timing{
		Total:        time.Duration(timing.total_us) * time.Microsecond,
		Queued:       time.Duration(timing.queued_us) * time.Microsecond,
		ServerQueued: time.Duration(timing.server_queued_us) * time.Microsecond,
		SlowestPeer:  C.GoString(&timing.slowest_peer[0]),
		Hedges:       int(timing.hedges),
		CachedIDs:    int(timing.cached_ids),
	}
}
