#include "writer/guarded_publisher.h"

#include <tuple>

#include "base/fork_gate.h"
#include "base/reserve.h"
#include "base/status.h"

namespace sheaf {
namespace {

template <class Object>
class Guard {
 public:
  explicit Guard(std::unique_ptr<Object> object) : object_(std::move(object)) {}
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;
  ~Guard() {
    // A child would wait for ever for the parent's threads.
    if (process_.forked()) std::ignore = object_.release();
    const UseReserve reserve;
    object_.reset();
  }

  template <class Work>
  auto Run(const Work& work, Code if_short = Code::kNoSpace) const {
    return UnlessShort(if_short, [&]() -> decltype(work(*object_)) {
      SHEAF_TRY(process_.Check());
      return work(*object_);
    });
  }

 private:
  ProcessGuard process_;
  std::unique_ptr<Object> object_;
};

class GuardedPart final : public PartWriter {
 public:
  explicit GuardedPart(std::unique_ptr<PartWriter> part) : guard_(std::move(part)) {}

  Result<TableShape> ShapeOf(std::string_view table) const override {
    return guard_.Run([&](PartWriter& part) { return part.ShapeOf(table); });
  }
  Status Write(std::string_view table, std::span<const uint64_t> ids,
               std::span<const std::byte> rows) override {
    return Change([&](PartWriter& part) { return part.Write(table, ids, rows); });
  }
  Status Delete(std::string_view table, std::span<const uint64_t> ids) override {
    return Change([&](PartWriter& part) { return part.Delete(table, ids); });
  }
  Status WriteFolder(const std::string& path, const FolderOptions& options) override {
    return Change([&](PartWriter& part) { return part.WriteFolder(path, options); });
  }
  Status Finish() override {
    return Change([&](PartWriter& part) { return part.Finish(); });
  }

 private:
  // A call that was cut short may have sent only some of its rows.
  template <class Work>
  Status Change(const Work& work) {
    return guard_.Run([&](PartWriter& part) {
      if (std::exchange(cut_short_, true))
        return Error(Code::kNoSpace, "an earlier call ran out of resources; write the part again");
      Status status = work(part);
      cut_short_ = false;
      return status;
    });
  }

  Guard<PartWriter> guard_;
  bool cut_short_ = false;
};

class GuardedPublisher final : public Publisher {
 public:
  explicit GuardedPublisher(std::unique_ptr<Publisher> publisher) : guard_(std::move(publisher)) {}

  Result<DraftInfo> Begin(const DraftSpec& spec) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.Begin(spec); });
  }
  Result<std::unique_ptr<PartWriter>> OpenPart(const std::string& key, uint32_t number) override {
    return guard_.Run([&](Publisher& publisher) -> Result<std::unique_ptr<PartWriter>> {
      SHEAF_ASSIGN(std::unique_ptr<PartWriter> part, publisher.OpenPart(key, number));
      return std::unique_ptr<PartWriter>(std::make_unique<GuardedPart>(std::move(part)));
    });
  }
  Result<Published> Commit(const std::string& key) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.Commit(key); }, Code::kUnknownOutcome);
  }
  Status Cancel(const std::string& key) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.Cancel(key); });
  }
  Status Join(const DraftInfo& draft) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.Join(draft); });
  }
  Status Discard(const DraftInfo& draft) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.Discard(draft); });
  }
  Result<Published> PublishFolder(const std::string& path, const FolderOptions& folder,
                                  const PublishOptions& options,
                                  const std::vector<std::string>& drop) override {
    return guard_.Run(
        [&](Publisher& publisher) { return publisher.PublishFolder(path, folder, options, drop); });
  }
  Result<Published> Rollback(const RollbackOptions& options) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.Rollback(options); },
                      Code::kUnknownOutcome);
  }
  Status KeepVersions(std::chrono::seconds every, std::chrono::seconds span) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.KeepVersions(every, span); },
                      Code::kUnknownOutcome);
  }
  Result<Erased> Erase(const EraseOptions& options) override {
    return guard_.Run([&](Publisher& publisher) { return publisher.Erase(options); }, Code::kUnknownOutcome);
  }

 private:
  Guard<Publisher> guard_;
};

}  // namespace

Result<std::unique_ptr<Publisher>> Guarded(
    const std::function<Result<std::unique_ptr<Publisher>>()>& connect) {
  return UnlessShort(Code::kNoSpace, [&]() -> Result<std::unique_ptr<Publisher>> {
    SHEAF_ASSIGN(std::unique_ptr<Publisher> publisher, connect());
    return std::unique_ptr<Publisher>(std::make_unique<GuardedPublisher>(std::move(publisher)));
  });
}

}  // namespace sheaf
