#include "control/table_metrics.h"

#include <algorithm>

#include "base/metrics.h"

namespace sheaf {

void ExportTables(const ClusterStatus& status) {
  std::map<std::string, double> rows;
  std::map<std::string, double> bytes;
  std::map<std::string, double> changed_in;
  std::map<std::string, double> versions;
  std::map<std::string, double> published;
  std::map<std::string, double> missing;
  for (const VersionStatus& version : status.versions) {
    if (!version.current) continue;
    const std::string& model = version.manifest.model;
    versions[Label("model", model)] = static_cast<double>(version.manifest.number);
    published[Label("model", model)] = static_cast<double>(version.published_unix_s);
    missing[Label("model", model)] = status.replicas - std::min(status.replicas, version.fewest_copies);
    for (size_t i = 0; i < version.tables.size(); ++i) {
      const TableEntry& table = version.manifest.tables[i];
      const std::string label = TableLabels(model, table.name);
      rows[label] = static_cast<double>(table.rows);
      bytes[label] = static_cast<double>(table.rows * table.shape.row_bytes());
      changed_in[label] = static_cast<double>(version.tables[i].changed_in);
    }
  }
  ReplaceGauges("sheaf_controller_model_version", "A model's current version.", versions);
  ReplaceGauges("sheaf_controller_model_published_timestamp_seconds", "When that version was published.",
                published);
  ReplaceGauges("sheaf_controller_model_missing_copies", "How many live copies its worst shard lacks.",
                missing);
  ReplaceGauges("sheaf_table_rows", "Rows in the current version.", rows);
  ReplaceGauges("sheaf_table_bytes", "The size of those rows, counted once.", bytes);
  ReplaceGauges("sheaf_table_version", "The last version that changed the table.", changed_in);
}

}  // namespace sheaf
