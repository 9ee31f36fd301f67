/* Steers the PyTorch operator, libsheaf_torch.so, from a program that runs exported models. This needs no new
 * export, and works for models of earlier releases too. Python's sheaf.torch has the same calls. */
#ifndef SHEAF_TORCH_H_
#define SHEAF_TORCH_H_

#include "sheaf.h"

#ifdef __cplusplus
extern "C" {
#endif

/* A field that is zero changes nothing. */
typedef struct sheaf_torch_options {
  const char* model;    /* the one model whose lookups these are for; null: all */
  uint64_t deadline_us; /* of each lookup, in place of the exported one */
  uint64_t min_version; /* applies on top of the client's floor */
  uint64_t version;     /* read exactly this version, which may be held, and leave the floor alone */
} sheaf_torch_options;

/* Replaces the options of the calling thread's lookups with copies of these, of which there may be none.
 * Later ones override earlier ones, and all override $SHEAF_TORCH_DEADLINE_MS and $SHEAF_TORCH_VERSION. The
 * highest floor counts, also that of $SHEAF_TORCH_MIN_VERSION. It fails only for lack of memory. */
sheaf_code sheaf_torch_set_options(const sheaf_torch_options* options, size_t count, sheaf_error* error);

/* Those of the client that serves this model. A null `cluster` is $SHEAF_CLUSTER. SHEAF_UNAVAILABLE until it
 * has connected. Release `*metrics` with sheaf_torch_metrics_free. */
sheaf_code sheaf_torch_read_metrics(const char* cluster, const char* model, const sheaf_metrics** metrics,
                                    sheaf_error* error);
void sheaf_torch_metrics_free(const sheaf_metrics* metrics);

/* Gives `log` the log of all the operator's clients from now on, or nobody if it is null. Once this returns,
 * the former hook is no longer running. The clients run during exit() too, so remove a hook before you
 * destroy what it uses. It must not call these functions. */
void sheaf_torch_set_log(sheaf_log_hook log, void* context);

/* Closes each client once its lookups have ended. The next lookup connects again, and may read an older
 * version. */
void sheaf_torch_disconnect(void);

#ifdef __cplusplus
}
#endif

#endif /* SHEAF_TORCH_H_ */
