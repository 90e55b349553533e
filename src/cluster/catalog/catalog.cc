#include "cluster/catalog/catalog.h"

#include <utility>

namespace shellcube::cluster {

Result<std::optional<Entry>> Catalog::Get(const std::string& key) {
  std::vector<Entry> entries = SC_TRY(List(key));
  if (entries.empty() || entries.front().key != key) return std::nullopt;
  return std::move(entries.front());
}

Result<std::vector<Entry>> Catalog::List(const std::string& prefix) {
  return std::move(SC_TRY(Apply({.read_prefixes = {prefix}})).reads.front());
}

Status Catalog::Put(std::string key, std::string value, LeaseId lease) {
  SC_TRY(Apply({.puts = {{std::move(key), std::move(value), lease}}}));
  return {};
}

}  // namespace shellcube::cluster
