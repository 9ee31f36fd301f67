// What serving threads need to know of models: whose each version is, and which versions follow it.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/read_mostly.h"
#include "model/read_mark.h"
#include "model/shard_call.h"
#include "protocol/catalog.h"

namespace sheaf {

class ModelIndex {
 public:
  // The last version of a call's model up to each of a node's two cluster-wide numbers (VersionNews).
  struct News {
    uint64_t newest = 0;
    uint64_t required = 0;
  };

  // For one thread. `others` are versions that the node holds and the catalog may lack.
  void Learn(const Catalog& catalog, std::span<const Manifest> others = {});
  std::set<uint32_t> ReadInLastMinute(Time now) const;

  // For any thread. Whether `scope` may have the version or the draft with this identity: kPermissionDenied,
  // or kVersionUnavailable if it covers only some models and the node does not know whose that is.
  Status Admit(const Uid& identity, const ModelScope& scope) const;
  // The same for a reader's call, which it counts as a read. It also turns `news` into that of the call's
  // model, whatever the outcome. A discarded version, or one of a dropped model, gets kVersionUnavailable,
  // though its copy may still be there.
  Status Admit(const ShardCallHeader& call, const ModelScope& scope, News& news) const;
  // See ReadMostly.
  [[gnu::always_inline]] void Expect() const { index_.Expect(); }

 private:
  struct Model {
    uint32_t serial = 0;
    std::vector<uint64_t> numbers;  // of its versions that are not held, and of some retired ones; in order
    std::shared_ptr<ReadMark> reads;
  };
  struct Index {
    CatalogStamp stamp;
    NumberSet discarded;  // the catalog's
    std::map<Uid, std::string> owners;
    std::vector<Model> models;  // by serial

    const Model* Find(uint32_t serial) const;
    Status Admit(const Uid& identity, const ModelScope& scope) const;
  };

  ReadMostly<Index> index_;
};

}  // namespace sheaf
