package sheaf;

/** That of a table's rows. A new version can change it. */
public record Shape(int dim, ElementType type, int rowBytes) {
  /** What a row's bytes mean. They are little-endian. The order is that of the C API. */
  public enum ElementType {
    FLOAT32,
    FLOAT16,
    BFLOAT16,
    INT8,
    UINT8,
    /** Quantised, with a scale and a bias in each row. */
    INT8_ROWWISE,
    INT4_ROWWISE
  }

  static Shape of(int dim, int type, int rowBytes) {
    return new Shape(dim, ElementType.values()[type], rowBytes);
  }
}
