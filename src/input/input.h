// What one publish reads: tables as streams of rows, whether they lie in files, in arrays or in Parquet.
// Publishing, the dry run and verifying all take an Input, and know no format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/file_watch.h"
#include "input/one_save.h"
#include "model/erasures.h"
#include "model/model_name.h"
#include "model/source_files.h"
#include "sheaf/table.h"

namespace sheaf {

// By default a chunk is small enough to stay in a core's cache between being read and being visited.
inline constexpr size_t kChunkBytes = size_t{256} << 10;

// `place` names the file or array for messages, and is the same for all its chunks. The arguments last for
// one call. `rows` has one row of the table's shape for each ID.
using RowVisitor = std::function<Status(std::string_view place, std::span<const uint64_t> ids,
                                        std::span<const std::byte> rows)>;
using IdVisitor = std::function<Status(std::string_view place, std::span<const uint64_t> ids)>;

// Each method streams from the start, in the same order every time and in memory that does not grow with the
// table. It stops at the first failure, the visitor's included. Calls come on the thread of the publish.
class RowSource {
 public:
  virtual ~RowSource() = default;

  // `chunk_bytes` is a hint. Rows that came without IDs are visited with the IDs 0, 1, 2...
  virtual Status VisitRows(const RowVisitor& visit, size_t chunk_bytes) const = 0;
  virtual Status VisitDeletes(const IdVisitor& visit) const = 0;
  // The IDs of the rows. A source that can do without reading the vectors overrides it.
  virtual Status VisitIds(const IdVisitor& visit) const;
};

struct InputTable {
  std::string name;
  std::string origin;  // For messages: the file or array that has the first vectors.
  TableShape shape;    // Its dimension is 0 if the table has deletes only.
  // What the source will give. It is an error if it gives more or fewer.
  uint64_t rows = 0;
  uint64_t deletes = 0;
  bool numbered = false;  // The rows came without IDs.
  std::shared_ptr<const RowSource> source;
  std::optional<SourceFiles> files;  // Unless it comes from arrays or an export.

  // As the source's, but they fail if it breaks the counts or the shape above.
  Status VisitRows(const RowVisitor& visit, size_t chunk_bytes = kChunkBytes) const;
  Status VisitDeletes(const IdVisitor& visit) const;
};

struct Input {
  bool delta = false;  // The tables patch the served ones. Only then may they have deletes.
  std::vector<InputTable> tables;
  std::vector<std::string> drop;  // Served tables to remove.
  Metadata meta;                  // That of an export. The caller's own takes its place, key by key.
  bool is_export = false;      // `sheaf export` wrote some of the arrays, so they are of an earlier moment.
  bool checks_values = false;  // The caller asked for that, so even a dry run reads the rows.
  // The files and folders behind the tables. It is checked again after the last row has been read.
  FileWatch watch;
  OneSaveCheck one_save;  // For readers that add one table at a time.
  // A sentence for each thing that lay beside the tables and was not read.
  std::vector<std::string> passed_over;
  std::optional<ErasureEdit> erasures;  // Those of an export or a mirror, which take effect with the rows.
};

// Fails if the input contradicts itself, or if its files are still being written.
Status CheckInput(const Input& input);

// What the user must be told before the input is used: what was passed over, and which tables are numbered.
std::vector<std::string> NoticesAbout(const Input& input);

// For messages: "32 x float16".
std::string ShapeText(TableShape shape);

}  // namespace sheaf
