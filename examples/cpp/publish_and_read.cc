// Publishes the table "example" from memory and reads it back. Usage: publish_and_read CLUSTER
#include <sheaf/client.h>
#include <sheaf/writer.h>

#include <array>
#include <cstdlib>
#include <iostream>
#include <span>
#include <string>
#include <utility>

namespace {

void Check(const sheaf::Status& status) {
  if (status.ok()) return;
  std::cerr << status.ToString() << '\n';
  std::exit(1);
}

template <class T>
T Take(sheaf::Result<T> result) {
  Check(result.status());
  return *std::move(result);
}

uint64_t Publish(const std::string& cluster) {
  const std::array<uint64_t, 2> ids = {7, 90};
  const std::array<float, 4> rows = {0.5, 1.5, 2.5, 3.5};
  const auto publisher = Take(sheaf::Publisher::Connect({.cluster = cluster}));
  const auto draft =
      Take(publisher->Begin({.tables = {{.name = "example", .shape = {2, sheaf::ElementType::kFloat32}}}}));
  const auto part = Take(publisher->OpenPart(draft.key, 0));
  Check(part->Write("example", ids, std::as_bytes(std::span(rows))));
  Check(part->Finish());
  return Take(publisher->Commit(draft.key)).version;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: " << argv[0] << " CLUSTER\n";
    return 2;
  }
  const uint64_t version = Publish(argv[1]);
  const auto client = Take(sheaf::Client::Connect({.cluster = argv[1], .min_version = version}));

  const std::array<std::string, 1> tables = {"example"};
  const std::array<uint32_t, 1> lengths = {2};
  const std::array<uint64_t, 2> ids = {90, 41};
  std::array<float, 4> rows{};
  std::array<sheaf::RowStatus, 2> statuses{};
  const sheaf::Outcome outcome = Take(client->Lookup({tables, lengths, ids, std::chrono::seconds(1)},
                                                     {std::as_writable_bytes(std::span(rows)), statuses}));
  std::cout << "version " << outcome.version << "\n90: " << rows[0] << ' ' << rows[1]
            << "\n41: " << (statuses[1] == sheaf::RowStatus::kMissing ? "missing" : "found") << '\n';
}
