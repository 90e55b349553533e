#include "load/column_names.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "load/source.h"
#include "schema/schema.h"

namespace shellcube::load {
namespace {

// Empty if `name` isn't UTF-8.
std::string Caseless(std::string_view name) {
  utf8proc_uint8_t* mapped = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(name.data()), std::ssize(name),
                   &mapped, static_cast<utf8proc_option_t>(UTF8PROC_COMPOSE | UTF8PROC_CASEFOLD));
  const std::unique_ptr<void, decltype(&std::free)> owner(mapped, std::free);
  return size < 0 ? "" : std::string(reinterpret_cast<const char*>(mapped), size);
}

}  // namespace

ColumnNames::ColumnNames(const pb::TableSchema* schema) {
  if (schema == nullptr) return;
  for (const schema::ColumnRef& column : schema::Columns(*schema)) {
    names_.insert(column.name());
    if (std::ranges::all_of(column.name(), absl::ascii_isascii)) continue;
    const auto [entry, is_new] = by_caseless_.try_emplace(Caseless(column.name()), column.name());
    if (!is_new) entry->second.clear();
  }
}

std::string ColumnNames::Resolve(std::string_view header) const {
  std::string name = FoldName(header);
  if (by_caseless_.empty() || names_.contains(name)) return name;
  const auto found = by_caseless_.find(Caseless(name));
  return found == by_caseless_.end() || found->second.empty() ? name : found->second;
}

}  // namespace shellcube::load
