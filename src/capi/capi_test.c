/* Uses the C interface from C, on a real cluster. capi_test.sh runs it twice:
 *   capi_test write FOLDER   leaves the version folders v1 and v2
 *   capi_test read CLUSTER   checks a cluster that has published both */
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "sheaf/sheaf.h"

#define CHECK(condition) Check(condition, #condition, __LINE__)

enum { ROWS = 100, DIM = 2, DEADLINE_US = 10000000, IN_FLIGHT = 50, NPY_HEADER_BYTES = 118 };

static const char* const kTables[] = {"user", "user"};

static void Check(bool holds, const char* condition, int line) {
  if (holds) return;
  fprintf(stderr, "%s:%d: failed: %s\n", __FILE__, line, condition);
  abort();
}

static float ValueOf(uint64_t version, uint64_t id, int column) {
  return (float)(version * 1000 + id * DIM + column);
}

static bool IsRowOf(const float* row, uint64_t version, uint64_t id) {
  return row[0] == ValueOf(version, id, 0) && row[1] == ValueOf(version, id, 1);
}

static void WriteVersion(const char* folder, int version) {
  char text[4096];
  snprintf(text, sizeof text, "%s/v%d/user/vectors.npy", folder, version);
  FILE* file = fopen(text, "wb");
  CHECK(file != NULL);
  snprintf(text, sizeof text, "{'descr': '<f4', 'fortran_order': False, 'shape': (%d, %d)}", ROWS, DIM);
  fprintf(file, "\x93NUMPY%c%c%c%c%-*s\n", 1, 0, NPY_HEADER_BYTES, 0, NPY_HEADER_BYTES - 1, text);
  for (int id = 0; id < ROWS; ++id) {
    const float row[DIM] = {ValueOf(version, id, 0), ValueOf(version, id, 1)};
    CHECK(fwrite(row, sizeof row, 1, file) == 1);
  }
  CHECK(fclose(file) == 0);
}

/* One ID's lookup, with all the memory that it borrows. */
typedef struct {
  uint64_t id;
  uint32_t length;
  float row[DIM];
  uint8_t status;
  sheaf_code code;
  sem_t* finished;
} Single;

static void OnFinished(void* context, const sheaf_outcome* outcome, const sheaf_error* error) {
  Single* single = context;
  CHECK((outcome == NULL) != (error == NULL));
  single->code = error == NULL ? SHEAF_OK : error->code;
  sem_post(single->finished);
}

static void Submit(sheaf_client* client, const char* table, uint64_t id, Single* single, sem_t* finished) {
  *single = (Single){.id = id, .length = 1, .finished = finished};
  const sheaf_request request = {1, &table, &single->length, 1, &single->id, .deadline_us = DEADLINE_US};
  const sheaf_output output = {single->row, sizeof single->row, &single->status, NULL};
  sheaf_lookup_async(client, &request, &output, OnFinished, single);
}

static void RowsLandInRequestOrder(sheaf_client* client) {
  const uint32_t lengths[] = {3, 1};
  const uint64_t ids[] = {90, UINT64_MAX, 90, 7};
  float rows[4][DIM];
  uint8_t statuses[4];
  sheaf_shape shapes[2];
  memset(rows, 0xff, sizeof rows);
  const sheaf_request request = {2, kTables, lengths, 4, ids, .deadline_us = DEADLINE_US};
  const sheaf_output output = {rows, sizeof rows, statuses, shapes};
  sheaf_outcome outcome;
  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_OK);

  CHECK(outcome.version == 2 && outcome.complete && !outcome.in_doubt && outcome.row_bytes == sizeof rows);
  CHECK(IsRowOf(rows[0], 2, 90) && IsRowOf(rows[2], 2, 90) && IsRowOf(rows[3], 2, 7));
  CHECK(statuses[0] == SHEAF_ROW_FOUND && statuses[1] == SHEAF_ROW_MISSING && rows[1][0] == 0 &&
        rows[1][1] == 0);
  CHECK(shapes[1].dim == DIM && shapes[1].type == SHEAF_FLOAT32 && shapes[1].row_bytes == sizeof rows[0]);
  CHECK(sheaf_floor(client) == 2);
}

static void PackedRowsAreDequantisedOnlyIfTheyFit(void) {
  const sheaf_shape shape = {2, SHEAF_INT4_ROWWISE, 5};
  const uint8_t row[] = {0xf3, 0x00, 0x38, 0x00, 0xbc}; /* 3 and 15, times 0.5, minus 1 */
  float values[2] = {9, 9};
  CHECK(sheaf_dequantize(&shape, row, sizeof row, values, 1, NULL) == SHEAF_INVALID_ARGUMENT &&
        values[0] == 9);
  CHECK(sheaf_dequantize(&shape, row, sizeof row, values, 2, NULL) == SHEAF_OK);
  CHECK(values[0] == 0.5F && values[1] == 6.5F);
}

static void FailuresSayWhyAndWriteNothing(sheaf_client* client) {
  const uint32_t length = 1;
  const uint64_t id = 7;
  float row[DIM] = {-1, -1};
  uint8_t status = 9;
  sheaf_request request = {1, kTables, &length, 1, &id, .deadline_us = DEADLINE_US};
  const sheaf_output too_small = {row, sizeof row - 1, &status, NULL};
  sheaf_outcome outcome;
  sheaf_error error;
  CHECK(sheaf_lookup(client, &request, &too_small, &outcome, &error) == SHEAF_INVALID_ARGUMENT);

  const sheaf_output output = {row, sizeof row, &status, NULL};
  request.id_count = 0;
  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_INVALID_ARGUMENT);
  CHECK(row[0] == -1 && row[1] == -1 && status == 9);

  sheaf_shape shape;
  uint64_t rows;
  CHECK(sheaf_describe_table(client, "user", &shape, &rows, &error) == SHEAF_OK && rows == ROWS &&
        shape.dim == DIM);
  char long_name[2 * SHEAF_MESSAGE_BYTES] = {0};
  memset(long_name, 'x', sizeof long_name - 1);
  CHECK(sheaf_describe_table(client, long_name, &shape, NULL, &error) == SHEAF_UNKNOWN_TABLE);
  CHECK(error.code == SHEAF_UNKNOWN_TABLE && strlen(error.message) == SHEAF_MESSAGE_BYTES - 1);
}

static void FeaturesLandInColumns(sheaf_client* client) {
  const uint32_t lengths[] = {2, 2};
  const uint64_t ids[] = {1, 2, 3, 4};
  float matrix[2][2 * DIM + 1] = {{0}};
  uint8_t statuses[4];
  const size_t capacity = sizeof matrix[0] + DIM * sizeof(float);
  sheaf_destination columns[] = {{&matrix[0][0], capacity, sizeof matrix[0], DIM, SHEAF_FLOAT32},
                                 {&matrix[0][DIM + 1], capacity - 1, sizeof matrix[0], DIM, SHEAF_FLOAT32}};
  const sheaf_request request = {2, kTables, lengths, 4, ids, .deadline_us = DEADLINE_US};
  const sheaf_output output = {.statuses = statuses, .destinations = columns};
  sheaf_outcome outcome;
  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_INVALID_ARGUMENT &&
        matrix[0][0] == 0);
  columns[1].capacity = capacity;
  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_OK);
  CHECK(IsRowOf(matrix[0], 2, 1) && IsRowOf(matrix[1], 2, 2) && matrix[0][DIM] == 0 && matrix[1][DIM] == 0);
  CHECK(IsRowOf(&matrix[0][DIM + 1], 2, 3) && IsRowOf(&matrix[1][DIM + 1], 2, 4));
}

/* The symbol that programs built against the first header call. */
sheaf_code FirstLookup(sheaf_client* client, const void* request, const void* output, void* outcome,
                       sheaf_error* error);

static void StructuresOfOtherReleasesWork(sheaf_client* client) {
  const uint32_t length = 1;
  const uint64_t id = 7;
  float row[DIM];
  uint8_t status;
  struct {
    sheaf_request known;
    uint64_t later;
  } request = {{1, kTables, &length, 1, &id, .deadline_us = DEADLINE_US}, 0};
  sheaf_output output = {row, sizeof row, &status, NULL};
  struct {
    sheaf_outcome known;
    uint64_t later;
  } outcome = {.later = 9};
  for (; request.later < 2; ++request.later) {
    CHECK(sheaf_lookup_sized(client, &request.known, sizeof request, &output, sizeof output, &outcome.known,
                             sizeof outcome,
                             NULL) == (request.later == 0 ? SHEAF_OK : SHEAF_INVALID_ARGUMENT));
  }
  CHECK(outcome.known.version == 2 && outcome.later == 0);

  /* The outcome of a program from before `in_doubt` ends where that begins. */
  request.later = 0;
  outcome.known.in_doubt = true;
  CHECK(sheaf_lookup_sized(client, &request.known, sizeof request, &output, sizeof output, &outcome.known,
                           offsetof(sheaf_outcome, in_doubt), NULL) == SHEAF_OK);
  CHECK(offsetof(sheaf_outcome, in_doubt) == 24 && outcome.known.in_doubt);

  /* An older program has anything at all where the new fields are. */
  request.known.canceller = (sheaf_canceller*)&request;
  output.destinations = (const sheaf_destination*)&request;
  row[0] = 0;
  outcome.later = 9;
  CHECK(FirstLookup(client, &request, &output, &outcome, NULL) == SHEAF_OK && IsRowOf(row, 2, 7) &&
        outcome.later == 9);
}

static void ALookupCanBeCancelled(sheaf_client* client, sem_t* finished) {
  sheaf_canceller* canceller = sheaf_canceller_new();
  Single single = {.length = 1, .finished = finished};
  const sheaf_request waits_for_a_version = {
      1, kTables, &single.length, 1, &single.id, DEADLINE_US, .min_version = 99, .canceller = canceller};
  const sheaf_output output = {single.row, sizeof single.row, &single.status, NULL};
  sheaf_lookup_async(client, &waits_for_a_version, &output, OnFinished, &single);
  sheaf_cancel(canceller);
  sheaf_canceller_free(canceller);
  sem_wait(finished);
  CHECK(single.code == SHEAF_CANCELLED);
}

static void ManyLookupsCanBeInFlight(sheaf_client* client, sem_t* finished) {
  Single singles[IN_FLIGHT];
  for (int i = 0; i < IN_FLIGHT; ++i) Submit(client, i == 0 ? "no_such" : "user", i, &singles[i], finished);
  for (int i = 0; i < IN_FLIGHT; ++i) sem_wait(finished);
  CHECK(singles[0].code == SHEAF_UNKNOWN_TABLE);
  for (int i = 1; i < IN_FLIGHT; ++i) CHECK(singles[i].code == SHEAF_OK && IsRowOf(singles[i].row, 2, i));
}

static void BagsArePooled(sheaf_client* client) {
  const uint64_t ids[] = {4, UINT64_MAX, 6};
  const uint32_t length = 3;
  const uint32_t bags[] = {0, 3};
  const float weights[] = {1, 5, 2};
  float vectors[2][DIM] = {{9, 9}};
  uint8_t statuses[3];
  uint8_t bag_statuses[2];
  const sheaf_request request = {1, kTables, &length, 3, ids, DEADLINE_US};
  const sheaf_pooled_feature feature = {2, SHEAF_POOL_MEAN};
  sheaf_pooling pooling = {&feature, 2, bags, weights, (float*)vectors, 3, bag_statuses};
  const sheaf_output output = {.statuses = statuses, .pooling = &pooling};
  sheaf_outcome outcome;
  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_INVALID_ARGUMENT &&
        vectors[0][0] == 9);
  pooling.capacity = 4;
  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_OK);
  CHECK(vectors[0][0] == 0 && vectors[1][1] == (ValueOf(2, 4, 1) + 2 * ValueOf(2, 6, 1)) / 2);
  CHECK(statuses[1] == SHEAF_ROW_MISSING && bag_statuses[0] == SHEAF_ROW_MISSING &&
        bag_statuses[1] == SHEAF_ROW_FOUND);
}

static void OneLookupPoolsSomeFeaturesAndSaysWhereItsTimeWent(sheaf_client* client) {
  const uint64_t ids[] = {5, UINT64_MAX, 4, 6};
  const uint32_t lengths[] = {2, 2};
  const float weights[] = {7, 7, 1, 2};
  float rows[2][DIM] = {{9, 9}, {9, 9}};
  float vector[DIM] = {9, 9};
  uint8_t statuses[4];
  uint8_t bag_status;
  const sheaf_request request = {2, kTables, lengths, 4, ids, DEADLINE_US};
  const sheaf_pooled_feature features[] = {{0, SHEAF_POOL_NONE}, {1, SHEAF_POOL_SUM}};
  const sheaf_pooling pooling = {features, 1, &lengths[1], weights, vector, DIM, &bag_status};
  sheaf_timing timing = {0};
  sheaf_output output = {rows, sizeof rows - 1, statuses, .pooling = &pooling, .timing = &timing};
  sheaf_outcome outcome;
  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_INVALID_ARGUMENT);
  CHECK(rows[0][0] == 9 && vector[0] == 9);

  /* The output of a program from before `timing` ends where that begins. */
  output.rows_capacity = sizeof rows;
  CHECK(sheaf_lookup_sized(client, &request, sizeof request, &output, offsetof(sheaf_output, timing),
                           &outcome, sizeof outcome, NULL) == SHEAF_OK);
  CHECK(offsetof(sheaf_output, timing) == 48 && timing.total_us == 0);
  CHECK(IsRowOf(rows[0], 2, 5) && rows[1][0] == 0 && statuses[1] == SHEAF_ROW_MISSING);
  CHECK(vector[1] == ValueOf(2, 4, 1) + (2 * ValueOf(2, 6, 1)) && bag_status == SHEAF_ROW_FOUND);

  CHECK(sheaf_lookup(client, &request, &output, &outcome, NULL) == SHEAF_OK);
  CHECK(timing.total_us >= timing.queued_us && strstr(timing.slowest_peer, ":") != NULL);
}

static void MetricsCountTheLookupsSoFar(sheaf_client* client) {
  const sheaf_metrics* metrics;
  CHECK(sheaf_read_metrics(client, &metrics, NULL) == SHEAF_OK);
  CHECK(metrics->outcomes[SHEAF_OK] >= IN_FLIGHT && metrics->outcomes[SHEAF_CANCELLED] == 1);
  const sheaf_latency_bucket last = metrics->latency[metrics->bucket_count - 1];
  CHECK(last.bound_us == UINT64_MAX && last.count == metrics->outcomes[SHEAF_OK]);
  CHECK(metrics->ids >= IN_FLIGHT && metrics->calls > 0 && metrics->peer_count > 0);
  CHECK(strstr(metrics->peers[0].address, ":") != NULL);
  sheaf_metrics_free(metrics);
}

/* Closes the client. */
static void ASnapshotOutlivesItsClient(sheaf_client* client, sem_t* finished) {
  sheaf_client* snapshot = sheaf_snapshot(client, 1);
  sheaf_close(client);
  Single single;
  Submit(snapshot, "user", 5, &single, finished);
  sem_wait(finished);
  CHECK(single.code == SHEAF_OK && IsRowOf(single.row, 1, 5) && sheaf_floor(snapshot) == 2);

  Submit(snapshot, "user", 6, &single, finished);
  sheaf_close(snapshot);
  CHECK(sem_trywait(finished) == 0 && (single.code == SHEAF_OK || single.code == SHEAF_CANCELLED));
}

int main(int argc, char** argv) {
  CHECK(argc == 3);
  if (strcmp(argv[1], "write") == 0) {
    WriteVersion(argv[2], 1);
    WriteVersion(argv[2], 2);
    return 0;
  }

  sheaf_client* client;
  sheaf_error error;
  CHECK(sheaf_connect(&(sheaf_options){.cluster = "nowhere"}, &client, &error) != SHEAF_OK);
  CHECK(client == NULL && strstr(error.message, "nowhere") != NULL);

  sem_t finished;
  sem_init(&finished, 0, 0);
  for (int direct = 0; direct < 2; ++direct) {
    CHECK(sheaf_connect(&(sheaf_options){.cluster = argv[2], .direct = direct}, &client, &error) == SHEAF_OK);
    RowsLandInRequestOrder(client);
    PackedRowsAreDequantisedOnlyIfTheyFit();
    FailuresSayWhyAndWriteNothing(client);
    FeaturesLandInColumns(client);
    BagsArePooled(client);
    OneLookupPoolsSomeFeaturesAndSaysWhereItsTimeWent(client);
    StructuresOfOtherReleasesWork(client);
    ALookupCanBeCancelled(client, &finished);
    ManyLookupsCanBeInFlight(client, &finished);
    MetricsCountTheLookupsSoFar(client);
    ASnapshotOutlivesItsClient(client, &finished);
  }
  return 0;
}
