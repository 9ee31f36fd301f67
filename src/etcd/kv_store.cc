#include "etcd/kv_store.h"

#include <set>
#include <string_view>

#include "base/status.h"

namespace sheaf {

Status KvTransaction::Validate() const {
  if (conditions.size() > kMaxTransactionOperations ||
      puts.size() + deletes.size() > kMaxTransactionOperations) {
    return Error(Code::kTooLarge, "a transaction may have ", kMaxTransactionOperations,
                 " conditions and as many writes");
  }
  size_t bytes = 0;
  std::set<std::string_view> keys(deletes.begin(), deletes.end());
  for (const std::string& key : deletes) bytes += key.size();
  for (const Put& put : puts) {
    keys.insert(put.key);
    bytes += put.key.size() + put.value.size();
  }
  if (keys.size() != puts.size() + deletes.size()) {
    return Error(Code::kInvalidArgument, "a transaction writes one key twice");
  }
  for (const Condition& condition : conditions) {
    keys.insert(condition.key);
    bytes += condition.key.size();
  }
  if (keys.contains("")) return Error(Code::kInvalidArgument, "a transaction has an empty key");
  if (bytes > kMaxTransactionBytes) {
    return Error(Code::kTooLarge, "a transaction of ", bytes, " bytes is above etcd's limit of ",
                 kMaxTransactionBytes);
  }
  return {};
}

}  // namespace sheaf
