/* The C interface to Sheaf's client. It makes the same promises as sheaf/client.h.
 *
 * Any thread may use a client, and many at once. No pointer may be null unless its comment says so.
 *
 * sheaf_options, sheaf_request, sheaf_output and sheaf_outcome grow at the end, and zero is each new field's
 * default, so start them from zeros. The inline functions tell the library their sizes. It refuses a field
 * that it does not know unless that is zero, and writes only what fits. The other structures never change. */
#ifndef SHEAF_SHEAF_H_
#define SHEAF_SHEAF_H_

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* The numbers never change. Later releases may add more. */
typedef enum sheaf_code {
  SHEAF_OK = 0,
  /* The caller's doing. Sending the same thing again will fail again. */
  SHEAF_INVALID_ARGUMENT = 1,
  SHEAF_UNKNOWN_TABLE = 2,
  SHEAF_TOO_LARGE = 3,
  SHEAF_PERMISSION_DENIED = 4,
  SHEAF_NOT_FOUND = 5,
  SHEAF_CANCELLED = 7,
  /* The cluster's doing. Trying again may work. */
  SHEAF_DEADLINE_EXCEEDED = 20,
  SHEAF_UNAVAILABLE = 21,
  SHEAF_OVERLOADED = 22,
  SHEAF_VERSION_UNAVAILABLE = 23,
  SHEAF_NO_SPACE = 25, /* the process is short of memory, threads or descriptors */
  /* Something is broken. */
  SHEAF_CORRUPT = 40,
  SHEAF_IO_ERROR = 41,
  SHEAF_INTERNAL = 42
} sheaf_code;

typedef enum sheaf_element_type {
  SHEAF_FLOAT32 = 0,
  SHEAF_FLOAT16 = 1,
  SHEAF_BFLOAT16 = 2,
  SHEAF_INT8 = 3,
  SHEAF_UINT8 = 4,
  SHEAF_INT8_ROWWISE = 5, /* PyTorch's packed rows, each with its scale and bias: see sheaf/table.h */
  SHEAF_INT4_ROWWISE = 6
} sheaf_element_type;

/* The values of sheaf_output.statuses. */
enum { SHEAF_ROW_FOUND = 0, SHEAF_ROW_MISSING = 1, SHEAF_ROW_UNAVAILABLE = 2 };

enum { SHEAF_MESSAGE_BYTES = 512, SHEAF_METADATA_BYTES = 8192 };

/* Why a call failed. A function that takes one fills it on failure, and accepts null. */
typedef struct sheaf_error {
  sheaf_code code;
  char message[SHEAF_MESSAGE_BYTES]; /* ends in a zero byte */
} sheaf_error;

/* Ends the calls that name it with SHEAF_CANCELLED, soon after sheaf_cancel, unless they have their answers.
 * It stays cancelled. It may be freed while asynchronous lookups that name it are in flight. */
typedef struct sheaf_canceller sheaf_canceller;

/* Null if there is no memory. */
sheaf_canceller* sheaf_canceller_new(void);
/* From any thread, but not from a signal handler. */
void sheaf_cancel(sheaf_canceller* canceller);
/* Accepts null. */
void sheaf_canceller_free(sheaf_canceller* canceller);

typedef enum sheaf_log_level { SHEAF_LOG_INFO = 0, SHEAF_LOG_WARNING = 1 } sheaf_log_level;

/* Called on the client's threads, perhaps several at once, and must not block. `text` lives until it returns.
 */
typedef void (*sheaf_log_hook)(void* context, sheaf_log_level level, const char* text);

/* Zero is the default of every field but `cluster`. */
typedef struct sheaf_options {
  const char* cluster;         /* a client configuration file, or the folder of a local cluster */
  bool direct;                 /* only call the shard nodes; false: the configured path */
  uint32_t threads;            /* default 1 */
  uint32_t connect_timeout_ms; /* default 10,000 */
  uint64_t min_version;        /* the first floor */
  sheaf_canceller* canceller;  /* for sheaf_connect itself */
  sheaf_log_hook log;          /* told of lost peers and slow lookups; null: nothing is written */
  void* log_context;
  const char* model; /* the one model that it reads; null: "default" */
} sheaf_options;

typedef struct sheaf_shape {
  uint32_t dim;
  sheaf_element_type type;
  uint32_t row_bytes;
} sheaf_shape;

/* A list of features, each a table's name and some IDs. */
typedef struct sheaf_request {
  size_t feature_count;
  const char* const* tables; /* one for each feature; may repeat */
  const uint32_t* lengths;   /* one for each feature: how many of `ids` are its own */
  size_t id_count;
  const uint64_t* ids;        /* flat, by feature */
  uint64_t deadline_us;       /* counted from the call; 0 means 100 ms */
  uint64_t min_version;       /* applies on top of the client's floor */
  bool allow_partial;         /* at the deadline, mark unanswered IDs unavailable rather than fail */
  sheaf_canceller* canceller; /* or null */
} sheaf_request;

/* Where one feature's rows go: row i starts `i * stride` bytes into `rows`, and the bytes between rows are
 * left alone. If the table's rows are not `dim` x `type`, the lookup fails with SHEAF_INVALID_ARGUMENT. */
typedef struct sheaf_destination {
  void* rows;
  size_t capacity; /* in bytes */
  size_t stride;   /* in bytes; 0 means no padding */
  uint32_t dim;
  sheaf_element_type type;
} sheaf_destination;

enum { SHEAF_POOL_SUM = 0, SHEAF_POOL_MEAN = 1, SHEAF_POOL_NONE = 2 };

typedef struct sheaf_pooled_feature {
  uint32_t bags;
  uint8_t mode; /* with SHEAF_POOL_NONE it has no bags, and its rows go to sheaf_output.rows */
} sheaf_pooled_feature;

/* Divides each feature's IDs into bags, and says where their vectors go. See Pooling in sheaf/lookup.h. */
typedef struct sheaf_pooling {
  const sheaf_pooled_feature* features; /* feature_count of them */
  size_t bag_count;
  const uint32_t* lengths; /* bag_count of them, by feature */
  const float* weights;    /* id_count of them, or null; an unpooled ID's is ignored */
  float* vectors;          /* gets `dim` floats for each bag, without padding */
  size_t capacity;         /* of `vectors`, in floats */
  uint8_t* bag_statuses;   /* gets bag_count of them */
} sheaf_pooling;

enum { SHEAF_PEER_NAME_BYTES = 256 };

/* Where a lookup's time went. See LookupTiming in sheaf/lookup.h. */
typedef struct sheaf_timing {
  uint64_t total_us;
  uint64_t queued_us;
  uint64_t server_queued_us;
  uint32_t hedges;
  uint32_t cached_ids;                      /* answered by a hot cache */
  char slowest_peer[SHEAF_PEER_NAME_BYTES]; /* ends in a zero byte */
} sheaf_timing;

/* The caller's memory for an answer. It is written only if the lookup succeeds, and never after it has
 * finished. If it is too small, the lookup fails with SHEAF_INVALID_ARGUMENT. */
typedef struct sheaf_output {
  void* rows;           /* one row for each ID, in request order, without padding; zeros unless found */
  size_t rows_capacity; /* in bytes */
  uint8_t* statuses;    /* id_count of them */
  sheaf_shape* shapes;  /* feature_count of them, or null. A new version can change a table's shape. */
  const sheaf_destination* destinations; /* feature_count of them, in place of `rows`; or null */
  const sheaf_pooling* pooling; /* or null. `rows` is then for unpooled features, and `destinations` unused */
  sheaf_timing* timing;         /* or null, which costs nothing */
} sheaf_output;

typedef struct sheaf_outcome {
  uint64_t version; /* the one version that every row comes from */
  bool complete;    /* false if some ID is unavailable */
  size_t row_bytes; /* of all rows together */
  bool in_doubt;    /* no server under lease confirmed the version, so it may be stale or removed */
} sheaf_outcome;

/* From best to worst. See sheaf/metrics.h. */
typedef enum sheaf_peer_state {
  SHEAF_PEER_SERVING = 0,
  SHEAF_PEER_CONNECTING = 1,
  SHEAF_PEER_SLOW = 2,
  SHEAF_PEER_OVERLOADED = 3,
  SHEAF_PEER_UNHEALTHY = 4,
  SHEAF_PEER_SILENT = 5,
  SHEAF_PEER_UNREACHABLE = 6
} sheaf_peer_state;

/* A shard node or a router. */
typedef struct sheaf_peer {
  const char* name;
  const char* address;
  const char* detail; /* why it is not serving */
  sheaf_peer_state state;
  bool is_router;
} sheaf_peer;

/* Of lookups that took up to the bound, so each count includes the one before. The last is UINT64_MAX. */
typedef struct sheaf_latency_bucket {
  uint64_t bound_us;
  uint64_t count;
} sheaf_latency_bucket;

enum { SHEAF_CODE_LIMIT = 64 };

/* Totals since sheaf_connect, as in sheaf/metrics.h. Only the library makes one, so it may grow at the end.
 */
typedef struct sheaf_metrics {
  uint64_t outcomes[SHEAF_CODE_LIMIT]; /* lookups, by sheaf_code */
  uint64_t partial;                    /* of those with SHEAF_OK, the ones that were not complete */
  size_t bucket_count;
  const sheaf_latency_bucket* latency; /* of the lookups that were answered */
  uint64_t total_latency_us;
  uint64_t ids;
  uint64_t cached_ids;
  uint64_t calls;
  uint64_t hedges;
  uint64_t refused;
  uint64_t cache_fetched_bytes;
  size_t peer_count;
  const sheaf_peer* peers;
  uint64_t in_doubt; /* of the lookups with SHEAF_OK, the ones that were marked so */
} sheaf_metrics;

typedef struct sheaf_client sheaf_client;

/* Exactly one of `outcome` and `error` is not null, and it lives until the callback returns. The callback
 * must not block: it runs on one of the library's threads, or on the caller's for a refused request. */
typedef void (*sheaf_callback)(void* context, const sheaf_outcome* outcome, const sheaf_error* error);

/* What the inline functions call, and what a binding from another language should. */
sheaf_code sheaf_connect_sized(const sheaf_options* options, size_t options_size, sheaf_client** client,
                               sheaf_error* error);
sheaf_code sheaf_lookup_sized(sheaf_client* client, const sheaf_request* request, size_t request_size,
                              const sheaf_output* output, size_t output_size, sheaf_outcome* outcome,
                              size_t outcome_size, sheaf_error* error);
void sheaf_lookup_async_sized(sheaf_client* client, const sheaf_request* request, size_t request_size,
                              const sheaf_output* output, size_t output_size, sheaf_callback done,
                              size_t outcome_size, void* context);

/* Returns once lookups can be sent. Release `*client` with sheaf_close. In the child of a fork(), the
 * parent's client fails every call at once and may be closed, and the child can connect its own. */
static inline sheaf_code sheaf_connect(const sheaf_options* options, sheaf_client** client,
                                       sheaf_error* error) {
  return sheaf_connect_sized(options, sizeof *options, client, error);
}

/* A handle that reads exactly `version` while it is retained, and leaves the floor alone. It shares the
 * client's connections. Release it with sheaf_close, before or after the client. */
sheaf_client* sheaf_snapshot(sheaf_client* client, uint64_t version);

/* Closing the last of a client and its snapshots fails the lookups in flight with SHEAF_CANCELLED, and
 * waits for their callbacks. Accepts null. Not for use in a callback. */
void sheaf_close(sheaf_client* client);

/* The newest version that the client has handed over or described. No later lookup gets an older one. */
uint64_t sheaf_floor(const sheaf_client* client);

/* The floor as "CLUSTER:N", which on a mirror's copy names the source's version. It ends in a zero byte, and
 * SHEAF_MESSAGE_BYTES is always enough. */
sheaf_code sheaf_source_floor(sheaf_client* client, char* floor, size_t capacity, sheaf_error* error);
/* To fail over: later lookups get that version's content or a newer one, or SHEAF_VERSION_UNAVAILABLE. */
sheaf_code sheaf_require_source(sheaf_client* client, const char* floor, sheaf_error* error);

/* Release `*metrics` with sheaf_metrics_free, which accepts null. Not for use in a callback. */
sheaf_code sheaf_read_metrics(const sheaf_client* client, const sheaf_metrics** metrics, sheaf_error* error);
void sheaf_metrics_free(const sheaf_metrics* metrics);

/* The version that a lookup would read now, and whether that is in doubt. */
sheaf_code sheaf_describe_version(sheaf_client* client, uint64_t* version, bool* in_doubt,
                                  sheaf_error* error);

/* The shape and row count of `table` in the version that a lookup would read now, and whether that is in
 * doubt. `rows` may be null. */
sheaf_code sheaf_describe_table_marked(sheaf_client* client, const char* table, sheaf_shape* shape,
                                       uint64_t* rows, bool* in_doubt, sheaf_error* error);

/* Copies the value of `key` in the metadata of the version that a lookup would read now, with a zero byte at
 * its end. SHEAF_METADATA_BYTES is always enough. SHEAF_NOT_FOUND if there is no such key. `version` gets
 * that version's number, and may be null. */
sheaf_code sheaf_metadata_marked(sheaf_client* client, const char* key, char* value, size_t capacity,
                                 uint64_t* version, bool* in_doubt, sheaf_error* error);

/* The same two without the mark. In its place they fail with SHEAF_UNAVAILABLE, except on a snapshot. */
sheaf_code sheaf_describe_table(sheaf_client* client, const char* table, sheaf_shape* shape, uint64_t* rows,
                                sheaf_error* error);
sheaf_code sheaf_metadata(sheaf_client* client, const char* key, char* value, size_t capacity,
                          uint64_t* version, sheaf_error* error);

/* Turns `rows_bytes` bytes of rows of any type, without padding, into `dim` floats each. `capacity` counts
 * floats. Writes nothing if it fails. See Dequantize in sheaf/table.h. */
sheaf_code sheaf_dequantize(const sheaf_shape* shape, const void* rows, size_t rows_bytes, float* values,
                            size_t capacity, sheaf_error* error);

/* Blocks until the lookup has finished. Not for use in a callback. */
static inline sheaf_code sheaf_lookup(sheaf_client* client, const sheaf_request* request,
                                      const sheaf_output* output, sheaf_outcome* outcome,
                                      sheaf_error* error) {
  return sheaf_lookup_sized(client, request, sizeof *request, output, sizeof *output, outcome,
                            sizeof *outcome, error);
}

/* Calls `done` exactly once. The arrays of lengths, IDs and weights, and the memory to be written, are
 * borrowed until then. The structures and the table names are copied. */
static inline void sheaf_lookup_async(sheaf_client* client, const sheaf_request* request,
                                      const sheaf_output* output, sheaf_callback done, void* context) {
  sheaf_lookup_async_sized(client, request, sizeof *request, output, sizeof *output, done,
                           sizeof(sheaf_outcome), context);
}

#ifdef __cplusplus
}
#endif

#endif /* SHEAF_SHEAF_H_ */
