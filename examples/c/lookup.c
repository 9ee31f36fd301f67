/* Prints the rows of some IDs in a float32 table. Usage: lookup CLUSTER TABLE ID... */
#include <inttypes.h>
#include <sheaf/sheaf.h>
#include <stdio.h>
#include <stdlib.h>

enum { MAX_IDS = 64, MAX_DIM = 256 };

int main(int argc, char** argv) {
  if (argc < 4 || argc - 3 > MAX_IDS) {
    fprintf(stderr, "usage: %s CLUSTER TABLE ID...\n", argv[0]);
    return 2;
  }
  const char* table = argv[2];
  const uint32_t count = argc - 3;
  uint64_t ids[MAX_IDS];
  for (uint32_t i = 0; i < count; ++i) ids[i] = strtoull(argv[3 + i], NULL, 10);

  static float rows[MAX_IDS * MAX_DIM];
  uint8_t statuses[MAX_IDS];
  sheaf_shape shape;
  const sheaf_options options = {.cluster = argv[1]};
  const sheaf_request request = {.feature_count = 1,
                                 .tables = &table,
                                 .lengths = &count,
                                 .id_count = count,
                                 .ids = ids,
                                 .deadline_us = 1000000};
  const sheaf_output output = {
      .rows = rows, .rows_capacity = sizeof rows, .statuses = statuses, .shapes = &shape};

  sheaf_client* client;
  sheaf_outcome outcome;
  sheaf_error error;
  const bool ok = sheaf_connect(&options, &client, &error) == SHEAF_OK &&
                  sheaf_lookup(client, &request, &output, &outcome, &error) == SHEAF_OK;
  sheaf_close(client);
  if (!ok || shape.type != SHEAF_FLOAT32) {
    fprintf(stderr, "%s\n", ok ? "the table is not float32" : error.message);
    return 1;
  }

  printf("version %" PRIu64 "\n", outcome.version);
  for (uint32_t i = 0; i < count; ++i) {
    printf("%" PRIu64 ":", ids[i]);
    if (statuses[i] != SHEAF_ROW_FOUND) printf(" missing");
    for (uint32_t j = 0; statuses[i] == SHEAF_ROW_FOUND && j < shape.dim; ++j)
      printf(" %g", rows[i * shape.dim + j]);
    printf("\n");
  }
  return 0;
}
