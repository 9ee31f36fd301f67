package sheaf;

/** Why a call failed. */
public final class SheafException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The kinds of failure, as in the C API. */
  public enum Code {
    // The caller's doing. Sending the same thing again will fail again.
    /** Also for a buffer that is too short. */
    INVALID_ARGUMENT(1),
    UNKNOWN_TABLE(2),
    TOO_LARGE(3),
    PERMISSION_DENIED(4),
    NOT_FOUND(5),
    /** The thread was interrupted, or the client closed. */
    CANCELLED(7),

    // The cluster's doing. Trying again may work.
    DEADLINE_EXCEEDED(20),
    UNAVAILABLE(21),
    OVERLOADED(22),
    VERSION_UNAVAILABLE(23),
    /** The process is short of memory, threads or descriptors. */
    NO_SPACE(25),

    // Something is broken.
    CORRUPT(40),
    IO_ERROR(41),
    INTERNAL(42);

    private final int number;

    Code(int number) {
      this.number = number;
    }

    static Code of(int number) {
      for (Code code : values()) {
        if (code.number == number) {
          return code;
        }
      }
      return INTERNAL;
    }
  }

  private final Code code;

  SheafException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code code() {
    return code;
  }
}
