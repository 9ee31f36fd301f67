package sheaf

// #include <sheaf/sheaf.h>
import "C"

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// A Code is the kind of an [Error]. Test for one with [errors.Is].
type Code int

// The caller's doing. Sending the same thing again will fail again.
const (
	ErrInvalidArgument  Code = C.SHEAF_INVALID_ARGUMENT // also for a buffer that is too short
	ErrUnknownTable     Code = C.SHEAF_UNKNOWN_TABLE
	ErrTooLarge         Code = C.SHEAF_TOO_LARGE
	ErrPermissionDenied Code = C.SHEAF_PERMISSION_DENIED
	ErrNotFound         Code = C.SHEAF_NOT_FOUND
)

// The cluster's doing. Trying again may work.
const (
	ErrDeadlineExceeded   Code = C.SHEAF_DEADLINE_EXCEEDED // such an error is context.DeadlineExceeded too
	ErrUnavailable        Code = C.SHEAF_UNAVAILABLE
	ErrOverloaded         Code = C.SHEAF_OVERLOADED
	ErrVersionUnavailable Code = C.SHEAF_VERSION_UNAVAILABLE
	ErrNoSpace            Code = C.SHEAF_NO_SPACE // the process is short of memory, threads or descriptors
)

// Something is broken.
const (
	ErrCorrupt  Code = C.SHEAF_CORRUPT
	ErrIO       Code = C.SHEAF_IO_ERROR
	ErrInternal Code = C.SHEAF_INTERNAL
)

// ErrClosed is the error of a call on a closed client, and of a lookup that [Client.Close] ended.
var ErrClosed = errors.New("sheaf: the client is closed")

func (c Code) Error() string { return fmt.Sprintf("sheaf: code %d", int(c)) }

// An Error says why a call failed.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return "sheaf: " + e.Message }

func (e *Error) Is(target error) bool {
	return target == e.Code || target == context.DeadlineExceeded && e.Code == ErrDeadlineExceeded
}

func errorOf(failure *C.sheaf_error) error {
	if failure.code == C.SHEAF_OK {
		return nil
	}
	return &Error{Code(failure.code), C.GoString(&failure.message[0])}
}

func invalid(format string, arguments ...any) error {
	return &Error{ErrInvalidArgument, fmt.Sprintf(format, arguments...)}
}

func outOfMemory() error { return &Error{ErrNoSpace, "out of memory"} }

// C would take a name with a zero byte for a shorter one.
func checkNames(names ...string) error {
	for _, name := range names {
		if strings.IndexByte(name, 0) >= 0 {
			return invalid("%q has a zero byte", name)
		}
	}
	return nil
}
