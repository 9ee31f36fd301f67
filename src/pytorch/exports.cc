// All that the library exports: sheaf/torch.h, and what the Python package must reach past any tracer.
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <new>

#include "pytorch/clients.h"
#include "pytorch/operator.h"
#include "pytorch/options.h"
#include "pytorch/tape.h"
#include "sheaf/status.h"
#include "sheaf/torch.h"

namespace sheaf::pytorch {
namespace {

template <class Work>
sheaf_code Report(sheaf_error* error, const Work& work) {
  sheaf_error own{};
  try {
    work();
    return SHEAF_OK;
  } catch (const Failure& failure) {
    own = failure.error();
  } catch (const std::bad_alloc&) {
    own = {SHEAF_NO_SPACE, "out of memory"};
  } catch (const std::exception& failure) {
    std::string_view text = failure.what();
    if (text.starts_with("sheaf: ")) text.remove_prefix(std::strlen("sheaf: "));
    own.code = SHEAF_INVALID_ARGUMENT;
    text.copy(+own.message, sizeof own.message - 1);
  }
  if (error != nullptr) *error = own;
  return own.code;
}

using TapeHandle = std::shared_ptr<Tape>;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

sheaf_code sheaf_torch_set_options(const sheaf_torch_options* options, size_t count, sheaf_error* error) {
  return Report(error, [&] { SetThreadOptions({options, count}); });
}

sheaf_code sheaf_torch_read_metrics(const char* cluster, const char* model, const sheaf_metrics** metrics,
                                    sheaf_error* error) {
  *metrics = nullptr;
  return Report(error, [&] {
    const std::string source = cluster == nullptr ? "" : std::string("file:") + cluster;
    if (cluster != nullptr) Bind(source, cluster);
    sheaf_error own;
    ThrowIfFailed(sheaf_read_metrics(ClientOf(source, model, Moment()).get(), metrics, &own), own);
  });
}

void sheaf_torch_metrics_free(const sheaf_metrics* metrics) { sheaf_metrics_free(metrics); }

void sheaf_torch_set_log(sheaf_log_hook log, void* context) { SetLog(log, context); }

void sheaf_torch_disconnect() { Disconnect(); }

void sheaf_torch_bind(const char* source, const char* cluster) { Bind(source, cluster); }

int sheaf_torch_set_freezing(int is_on) { return static_cast<int>(SetFreezing(is_on != 0)); }

// Sets one of `dims` for each table.
sheaf_code sheaf_torch_dims(const char* source, const char* model, const char* tables, int64_t* dims,
                            sheaf_error* error) {
  return Report(error, [&] { std::ranges::copy(DimsOf(source, model, tables), dims); });
}

// `name` has `capacity` zero bytes.
void sheaf_torch_code_name(int code, char* name, int capacity) {
  CodeName(static_cast<Code>(code)).copy(name, capacity - 1);
}

// A hook that never takes Python's lock. It sends the level and the text as one message to the socket that
// `context` numbers, or drops them if that is full.
void sheaf_torch_log_to_socket(void* context, sheaf_log_level level, const char* text) {
  auto first = static_cast<char>(level);
  std::array<iovec, 2> pieces = {{{&first, 1}, {const_cast<char*>(text), std::strlen(text)}}};
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  (void)sendmsg(static_cast<int>(reinterpret_cast<intptr_t>(context)), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

sheaf_code sheaf_torch_tape_new(TapeHandle** tape, sheaf_error* error) {
  return Report(error, [&] { *tape = std::make_unique<TapeHandle>(std::make_shared<Tape>()).release(); });
}

void sheaf_torch_tape_free(TapeHandle* tape) { delete tape; }

sheaf_code sheaf_torch_begin_run(const TapeHandle* tape, int is_first, sheaf_error* error) {
  return Report(error, [&] { BeginRun(*tape, is_first != 0); });
}

sheaf_code sheaf_torch_end_run(const TapeHandle* tape, int* repeats, sheaf_error* error) {
  return Report(error, [&] { *repeats = static_cast<int>(EndRun(**tape)); });
}

void sheaf_torch_mark_backward_job(int runs_one) { MarkBackwardJob(runs_one != 0); }

int sheaf_torch_has_seen_habit(const TapeHandle* tape) { return (*tape)->has_seen_habit ? 1 : 0; }
}
// NOLINTEND(readability-identifier-naming)

}  // namespace sheaf::pytorch
