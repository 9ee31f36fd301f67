// The methods of sheaf.Native, on the C API. The library's threads never enter the JVM, where a collection
// would stop them with every other lookup behind.
#include <jni.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <cstring>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/one_shot.h"
#include "base/out_of_memory.h"
#include "capi/staging.h"
#include "sheaf/lookup.h"
#include "sheaf/sheaf.h"

namespace sheaf::java {
namespace {

constexpr sheaf_error kOutOfMemory{SHEAF_NO_SPACE, "out of memory"};

template <class T>
T* FromHandle(jlong handle) {
  return reinterpret_cast<T*>(handle);
}

// Copies an array whose elements have the size of T. Null gives none.
template <class T>
std::vector<T> Read(JNIEnv* env, jarray array) {
  std::vector<T> copy(array != nullptr ? env->GetArrayLength(array) : 0);
  if (copy.empty()) return copy;
  const auto size = static_cast<jsize>(copy.size());
  void* const to = copy.data();
  if constexpr (std::is_same_v<T, float>) {
    env->GetFloatArrayRegion(static_cast<jfloatArray>(array), 0, size, static_cast<jfloat*>(to));
  } else if constexpr (std::is_same_v<T, uint64_t>) {
    env->GetLongArrayRegion(static_cast<jlongArray>(array), 0, size, static_cast<jlong*>(to));
  } else if constexpr (std::is_same_v<T, uint32_t>) {
    env->GetIntArrayRegion(static_cast<jintArray>(array), 0, size, static_cast<jint*>(to));
  } else {
    static_assert(std::is_same_v<T, char>);
    env->GetByteArrayRegion(static_cast<jbyteArray>(array), 0, size, static_cast<jbyte*>(to));
  }
  return copy;
}

// Text crosses as bytes, since JNI's strings are not UTF-8.
jbyteArray ToJava(JNIEnv* env, std::string_view text) {
  const auto size = static_cast<jsize>(text.size());
  jbyteArray bytes = env->NewByteArray(size);
  if (bytes != nullptr) env->SetByteArrayRegion(bytes, 0, size, reinterpret_cast<const jbyte*>(text.data()));
  return bytes;
}

void Write(JNIEnv* env, jlongArray to, std::initializer_list<uint64_t> numbers) {
  env->SetLongArrayRegion(to, 0, static_cast<jsize>(numbers.size()),
                          reinterpret_cast<const jlong*>(numbers.begin()));
}

void Throw(JNIEnv* env, jclass native, const sheaf_error& error) {
  jmethodID fail = env->GetStaticMethodID(native, "fail", "(I[B)V");
  jbyteArray message = fail != nullptr ? ToJava(env, error.message) : nullptr;
  if (message != nullptr) env->CallStaticVoidMethod(native, fail, jint{error.code}, message);
}

// Runs `work`, and throws the error that it fills in, if any.
template <class Work>
void OrThrow(JNIEnv* env, jclass native, const Work& work) {
  sheaf_error error{};
  if (!RunsWithinMemory([&] { work(&error); })) error = kOutOfMemory;
  if (error.code != SHEAF_OK) Throw(env, native, error);
}

// Finished lookups, in the order in which the client handed them over. It never allocates.
class Mailbox {
 public:
  struct Letter {
    jlong ticket = 0;
    Letter* next = nullptr;
  };

  void Post(Letter& letter) {
    {
      const std::lock_guard lock(mutex_);
      letter.next = nullptr;  // A repeated lookup's has been here before.
      (first_ == nullptr ? first_ : last_->next) = &letter;
      last_ = &letter;
    }
    changed_.notify_one();
  }

  // After the last Post() has returned. The taker may then destroy it at once.
  void End() {
    const std::lock_guard lock(mutex_);
    ended_ = true;
    changed_.notify_one();
  }

  // The next ticket, or 0 at the end.
  jlong Take() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return first_ != nullptr || ended_; });
    return first_ != nullptr ? std::exchange(first_, first_->next)->ticket : 0;
  }

 private:
  std::mutex mutex_;  // guards the rest
  std::condition_variable changed_;
  Letter* first_ = nullptr;
  Letter* last_ = nullptr;
  bool ended_ = false;
};

// One lookup, with all that it borrows.
struct Call {
  static void Finish(void* context, const sheaf_outcome* outcome, const sheaf_error* error) {
    Call& call = *static_cast<Call*>(context);
    if (outcome != nullptr) call.outcome = *outcome;
    if (error != nullptr) call.error = *error;
    call.mailbox != nullptr ? call.mailbox->Post(call.letter) : call.finished.Fire();
  }

  void Send(sheaf_client* client) { LookupStaged(client, request, output, staged, Finish, this); }

  std::unique_ptr<sheaf_canceller, decltype(&sheaf_canceller_free)> canceller{sheaf_canceller_new(),
                                                                              sheaf_canceller_free};
  std::vector<char> text;
  std::vector<const char*> names;  // in `text`
  std::vector<sheaf_pooled_feature> features;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> ids;
  std::vector<uint32_t> bag_lengths;
  std::vector<float> weights;
  std::vector<uint8_t> statuses;  // the IDs', then the bags'
  std::vector<sheaf_shape> shapes;
  sheaf_request request{};
  sheaf_pooling pooling{};
  sheaf_output output{};
  Time deadline;
  StagedOutput staged;
  sheaf_outcome outcome{};
  sheaf_timing timing{};
  sheaf_error error{};
  OneShot finished;
  Mailbox* mailbox = nullptr;
  Mailbox::Letter letter;
};

}  // namespace

// Native.java says what each does.
extern "C" {

JNIEXPORT jlong Java_sheaf_Native_connect(JNIEnv* env, jclass native, jbyteArray cluster, jbyteArray model,
                                          jboolean direct, jint threads, jint timeout_ms, jlong min_version) {
  sheaf_client* client = nullptr;
  OrThrow(env, native, [&](sheaf_error* error) {
    const std::vector<char> path = Read<char>(env, cluster);
    const std::vector<char> name = Read<char>(env, model);
    const sheaf_options options{.cluster = path.data(),
                                .direct = direct != JNI_FALSE,
                                .threads = static_cast<uint32_t>(threads),
                                .connect_timeout_ms = static_cast<uint32_t>(timeout_ms),
                                .min_version = static_cast<uint64_t>(min_version),
                                .model = name.data()};
    sheaf_connect(&options, &client, error);
  });
  return reinterpret_cast<jlong>(client);
}

JNIEXPORT jlong Java_sheaf_Native_snapshot(JNIEnv*, jclass, jlong client, jlong version) {
  return reinterpret_cast<jlong>(sheaf_snapshot(FromHandle<sheaf_client>(client), version));
}

JNIEXPORT void Java_sheaf_Native_close(JNIEnv*, jclass, jlong client) {
  sheaf_close(FromHandle<sheaf_client>(client));
}

JNIEXPORT jlong Java_sheaf_Native_floor(JNIEnv*, jclass, jlong client) {
  return static_cast<jlong>(sheaf_floor(FromHandle<sheaf_client>(client)));
}

JNIEXPORT jbyteArray Java_sheaf_Native_sourceFloor(JNIEnv* env, jclass native, jlong client) {
  std::array<char, SHEAF_MESSAGE_BYTES> floor{};
  OrThrow(env, native, [&](sheaf_error* error) {
    sheaf_source_floor(FromHandle<sheaf_client>(client), floor.data(), floor.size(), error);
  });
  return env->ExceptionCheck() ? nullptr : ToJava(env, floor.data());
}

JNIEXPORT void Java_sheaf_Native_requireSource(JNIEnv* env, jclass native, jlong client, jbyteArray floor) {
  OrThrow(env, native, [&](sheaf_error* error) {
    sheaf_require_source(FromHandle<sheaf_client>(client), Read<char>(env, floor).data(), error);
  });
}

JNIEXPORT void Java_sheaf_Native_describeVersion(JNIEnv* env, jclass native, jlong client,
                                                 jlongArray numbers) {
  OrThrow(env, native, [&](sheaf_error* error) {
    uint64_t version = 0;
    bool in_doubt = false;
    sheaf_describe_version(FromHandle<sheaf_client>(client), &version, &in_doubt, error);
    Write(env, numbers, {version, in_doubt});
  });
}

JNIEXPORT void Java_sheaf_Native_describeTable(JNIEnv* env, jclass native, jlong client, jbyteArray table,
                                               jlongArray numbers) {
  OrThrow(env, native, [&](sheaf_error* error) {
    sheaf_shape shape{};
    uint64_t rows = 0;
    bool in_doubt = false;
    sheaf_describe_table_marked(FromHandle<sheaf_client>(client), Read<char>(env, table).data(), &shape,
                                &rows, &in_doubt, error);
    Write(env, numbers, {shape.dim, shape.type, shape.row_bytes, rows, in_doubt});
  });
}

JNIEXPORT jbyteArray Java_sheaf_Native_metadata(JNIEnv* env, jclass native, jlong client, jbyteArray key,
                                                jlongArray numbers) {
  std::array<char, SHEAF_METADATA_BYTES> value{};
  OrThrow(env, native, [&](sheaf_error* error) {
    uint64_t version = 0;
    bool in_doubt = false;
    sheaf_metadata_marked(FromHandle<sheaf_client>(client), Read<char>(env, key).data(), value.data(),
                          value.size(), &version, &in_doubt, error);
    Write(env, numbers, {version, in_doubt});
  });
  return env->ExceptionCheck() ? nullptr : ToJava(env, value.data());
}

JNIEXPORT jlong Java_sheaf_Native_start(JNIEnv* env, jclass native, jlong client, jbyteArray tables,
                                        jintArray lengths, jlongArray ids, jintArray pools,
                                        jintArray bag_lengths, jfloatArray weights, jlong deadline_us,
                                        jlong min_version, jboolean allow_partial, jboolean timing,
                                        jint row_room, jint vector_room, jlong mailbox, jlong ticket) {
  Call* started = nullptr;
  OrThrow(env, native, [&](sheaf_error*) {
    auto call = std::make_unique<Call>();
    if (!call->canceller) throw std::bad_alloc();
    call->lengths = Read<uint32_t>(env, lengths);
    call->ids = Read<uint64_t>(env, ids);
    call->bag_lengths = Read<uint32_t>(env, bag_lengths);
    call->weights = Read<float>(env, weights);
    call->statuses.resize(call->ids.size() + call->bag_lengths.size());
    call->shapes.resize(call->lengths.size());
    call->mailbox = FromHandle<Mailbox>(mailbox);
    call->letter.ticket = ticket;

    call->text = Read<char>(env, tables);
    std::vector<const char*>& names = call->names;
    names.resize(call->lengths.size());
    for (const char* next = call->text.data(); const char*& name : names)
      name = std::exchange(next, next + std::strlen(next) + 1);
    const std::vector<uint32_t> pairs = Read<uint32_t>(env, pools);
    std::vector<sheaf_pooled_feature>& features = call->features;
    features.resize(pairs.size() / 2);
    for (size_t i = 0; i < features.size(); ++i)
      features[i] = {pairs[2 * i], static_cast<uint8_t>(pairs[(2 * i) + 1])};

    call->request = {.feature_count = names.size(),
                     .tables = names.data(),
                     .lengths = call->lengths.data(),
                     .id_count = call->ids.size(),
                     .ids = call->ids.data(),
                     .deadline_us = static_cast<uint64_t>(deadline_us),
                     .min_version = static_cast<uint64_t>(min_version),
                     .allow_partial = allow_partial != JNI_FALSE,
                     .canceller = call->canceller.get()};
    call->pooling = {.features = features.data(),
                     .bag_count = call->bag_lengths.size(),
                     .lengths = call->bag_lengths.data(),
                     .weights = call->weights.empty() ? nullptr : call->weights.data(),
                     .capacity = static_cast<size_t>(vector_room),
                     .bag_statuses = call->statuses.data() + call->ids.size()};
    call->output = {.rows_capacity = static_cast<size_t>(row_room),
                    .statuses = call->statuses.data(),
                    .shapes = call->shapes.data(),
                    .pooling = features.empty() ? nullptr : &call->pooling,
                    .timing = timing != JNI_FALSE ? &call->timing : nullptr};
    const std::chrono::microseconds allowed(deadline_us);
    call->deadline =
        Now() + (deadline_us == 0 ? Request().deadline : std::min<std::chrono::microseconds>(allowed, 24h));
    started = call.release();
    started->Send(FromHandle<sheaf_client>(client));
  });
  return reinterpret_cast<jlong>(started);
}

JNIEXPORT void Java_sheaf_Native_repeat(JNIEnv*, jclass, jlong client, jlong handle) {
  Call& call = *FromHandle<Call>(handle);
  call.request.deadline_us = std::max<int64_t>((call.deadline - Now()) / 1us, 1);
  call.Send(FromHandle<sheaf_client>(client));
}

JNIEXPORT jboolean Java_sheaf_Native_await(JNIEnv*, jclass, jlong call, jint timeout_ms) {
  return FromHandle<Call>(call)->finished.WaitFor(std::chrono::milliseconds(timeout_ms));
}

JNIEXPORT void Java_sheaf_Native_cancel(JNIEnv*, jclass, jlong call) {
  sheaf_cancel(FromHandle<Call>(call)->canceller.get());
}

JNIEXPORT jobject Java_sheaf_Native_staged(JNIEnv* env, jclass, jlong handle, jboolean vectors) {
  StagedOutput& staged = FromHandle<Call>(handle)->staged;
  const std::span bytes = (vectors != JNI_FALSE ? staged.vectors : staged.rows).span();
  return bytes.empty() ? nullptr : env->NewDirectByteBuffer(bytes.data(), std::ssize(bytes));
}

JNIEXPORT void Java_sheaf_Native_free(JNIEnv*, jclass, jlong call) { delete FromHandle<Call>(call); }

JNIEXPORT jbyteArray Java_sheaf_Native_read(JNIEnv* env, jclass native, jlong handle, jlongArray numbers,
                                            jintArray shapes, jbyteArray statuses) {
  const Call* const call = FromHandle<Call>(handle);
  if (call->error.code != SHEAF_OK) {
    Throw(env, native, call->error);
    return nullptr;
  }
  const sheaf_timing& timing = call->timing;
  Write(env, numbers,
        {call->outcome.version, call->outcome.complete, call->outcome.in_doubt, timing.total_us,
         timing.queued_us, timing.server_queued_us, timing.hedges, timing.cached_ids});
  static_assert(sizeof(sheaf_shape) == 3 * sizeof(jint));
  env->SetIntArrayRegion(shapes, 0, static_cast<jsize>(3 * call->shapes.size()),
                         reinterpret_cast<const jint*>(call->shapes.data()));
  env->SetByteArrayRegion(statuses, 0, static_cast<jsize>(call->statuses.size()),
                          reinterpret_cast<const jbyte*>(call->statuses.data()));
  return ToJava(env, timing.slowest_peer);
}

JNIEXPORT jlong Java_sheaf_Native_newMailbox(JNIEnv* env, jclass native) {
  Mailbox* mailbox = nullptr;
  OrThrow(env, native, [&](sheaf_error*) { mailbox = new Mailbox; });
  return reinterpret_cast<jlong>(mailbox);
}

JNIEXPORT void Java_sheaf_Native_endMailbox(JNIEnv*, jclass, jlong mailbox) {
  FromHandle<Mailbox>(mailbox)->End();
}

JNIEXPORT jlong Java_sheaf_Native_take(JNIEnv*, jclass, jlong mailbox) {
  const jlong ticket = FromHandle<Mailbox>(mailbox)->Take();
  if (ticket == 0) delete FromHandle<Mailbox>(mailbox);
  return ticket;
}

JNIEXPORT jboolean Java_sheaf_Native_isAligned(JNIEnv* env, jclass, jobject floats) {
  return reinterpret_cast<uintptr_t>(env->GetDirectBufferAddress(floats)) % alignof(float) == 0;
}

JNIEXPORT void Java_sheaf_Native_dequantize(JNIEnv* env, jclass native, jint dim, jint type, jint row_bytes,
                                            jbyteArray rows, jfloatArray values) {
  OrThrow(env, native, [&](sheaf_error* error) {
    const sheaf_shape shape{static_cast<uint32_t>(dim), static_cast<sheaf_element_type>(type),
                            static_cast<uint32_t>(row_bytes)};
    const std::vector<char> from = Read<char>(env, rows);
    std::vector<float> to(env->GetArrayLength(values));
    sheaf_dequantize(&shape, from.data(), from.size(), to.data(), to.size(), error);
    env->SetFloatArrayRegion(values, 0, static_cast<jsize>(to.size()), to.data());
  });
}

}  // extern "C"
}  // namespace sheaf::java
