// Turns one shard's batches into the messages of protocol/write_messages.h, and keeps the writer's account.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/write_messages.h"

namespace sheaf {

class MessagePacker {
 public:
  MessagePacker(Uid draft, uint32_t shard, Uid upload, std::optional<uint32_t> part,
                std::optional<Ticket> opened = std::nullopt)
      : next_{.draft = draft, .shard = shard, .upload = upload, .part = part, .opened = opened} {}

  // An encoded WriteRows, and then an encoded FinishUpload. Each serves all the holders of the shard.
  Bytes PackRows(const std::vector<RecordBatch>& batches);
  Bytes PackFinish() const;

  // What has been packed of one table.
  TableTally TallyOf(const std::string& table) const;

 private:
  WriteRows next_;
  std::map<std::string, TableTally> tallies_;
};

}  // namespace sheaf
