// Usage: main CLUSTER CALL NAME. See test_every_call.py.
#include <sheaf/sheaf.h>
#include <stdio.h>
#include <string.h>

static sheaf_code Call(sheaf_client* client, const char* call, const char* name, sheaf_outcome* outcome) {
  char value[SHEAF_METADATA_BYTES];
  sheaf_shape shape;
  bool* mark = &outcome->in_doubt;
  if (strcmp(call, "version") == 0) return sheaf_describe_version(client, &outcome->version, mark, NULL);
  if (strcmp(call, "table") == 0) return sheaf_describe_table_marked(client, name, &shape, NULL, mark, NULL);
  if (strcmp(call, "metadata") == 0)
    return sheaf_metadata_marked(client, name, value, sizeof value, NULL, mark, NULL);
  if (strcmp(call, "unmarked_table") == 0) return sheaf_describe_table(client, name, &shape, NULL, NULL);
  if (strcmp(call, "unmarked_metadata") == 0)
    return sheaf_metadata(client, name, value, sizeof value, NULL, NULL);
  uint8_t status;
  return sheaf_lookup(client, &(sheaf_request){1, &name, &(uint32_t){1}, 1, &(uint64_t){1}, 20000000},
                      &(sheaf_output){value, sizeof value, &status}, outcome, NULL);
}

int main(int argc, char** argv) {
  const char* errors[SHEAF_CODE_LIMIT] = {[SHEAF_UNKNOWN_TABLE] = "unknown_table",
                                          [SHEAF_NOT_FOUND] = "not_found",
                                          [SHEAF_UNAVAILABLE] = "unavailable"};
  sheaf_client* client;
  if (argc != 4 || sheaf_connect(&(sheaf_options){.cluster = argv[1]}, &client, NULL)) return 1;
  sheaf_outcome outcome = {0};
  const sheaf_code code = Call(client, argv[2], argv[3], &outcome);
  printf("%s %lu\n", code ? errors[code] : outcome.in_doubt ? "doubt" : "sure", sheaf_floor(client));
  sheaf_close(client);
}
