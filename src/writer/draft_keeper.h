// Keeps a draft from being discarded as idle while a writer has it open, however long its caller pauses.
#pragma once

#include <string>
#include <vector>

#include "net/rpc_client.h"
#include "protocol/draft_messages.h"

namespace sheaf {

class DraftKeeper {
 public:
  DraftKeeper(const Security& security, std::vector<std::string> controllers, const DraftStatus& draft);
  ~DraftKeeper() { loop_.Stop(); }

 private:
  void Remind();

  std::vector<std::string> controllers_;
  std::shared_ptr<Resolver> resolver_;
  Payload reminder_;
  Duration period_;
  EventLoop loop_{"draft-keeper"};
  RpcClient rpc_;
};

}  // namespace sheaf
