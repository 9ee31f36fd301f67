#include "control/table_metrics.h"

#include "base/metrics.h"

namespace sheaf {

void ExportTables(const ClusterStatus& status) {
  std::map<std::string, double> rows;
  std::map<std::string, double> bytes;
  std::map<std::string, double> changed_in;
  if (const auto current = std::ranges::find(status.versions, status.version,
                                             [](const VersionStatus& each) { return each.manifest.number; });
      current != status.versions.end()) {
    for (size_t i = 0; i < current->tables.size(); ++i) {
      const TableEntry& table = current->manifest.tables[i];
      const std::string label = Label("table", table.name);
      rows[label] = static_cast<double>(table.rows);
      bytes[label] = static_cast<double>(table.rows * table.shape.row_bytes());
      changed_in[label] = static_cast<double>(current->tables[i].changed_in);
    }
  }
  ReplaceGauges("sheaf_table_rows", "Rows in the current version.", rows);
  ReplaceGauges("sheaf_table_bytes", "The size of those rows, counted once.", bytes);
  ReplaceGauges("sheaf_table_version", "The last version that changed the table.", changed_in);
}

}  // namespace sheaf
