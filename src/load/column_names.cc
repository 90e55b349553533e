#include "load/column_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <ranges>

#include "load/source.h"
#include "schema/column_changes.h"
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

std::string LooseName(std::string name) {
  if (!std::ranges::all_of(name, absl::ascii_isascii)) {
    name = absl::StrReplaceAll(Caseless(name), {{"\u00a0", " "}});
  }
  std::ranges::replace(name, ' ', '_');
  return name;
}

ColumnNames::ColumnNames(const pb::TableSchema* schema) {
  if (schema == nullptr) return;
  for (const schema::ColumnRef& ref : schema::Columns(*schema)) {
    columns_[ref.name()] = ref.column;
    const auto [entry, is_new] = by_loose_name_.try_emplace(LooseName(ref.name()), ref.name());
    if (!is_new) entry->second.clear();
  }
  // The last column to have given a name up answers to it. A dropped one leaves it to none.
  for (const pb::ColumnChange& change : schema->changes() | std::views::reverse) {
    std::string name = LooseName(change.from());
    if (std::ranges::contains(schema->skipped(), name, LooseName)) continue;
    const std::string present = schema::PresentName(*schema, change.to(), change.id());
    by_loose_name_.try_emplace(std::move(name), columns_.contains(present) ? present : "");
  }
}

std::string ColumnNames::Resolve(std::string_view header) const {
  std::string name = FoldName(header);
  if (columns_.contains(name)) return name;
  const auto found = by_loose_name_.find(LooseName(name));
  return found == by_loose_name_.end() || found->second.empty() ? name : found->second;
}

const pb::ColumnSchema* ColumnNames::Find(std::string_view header) const {
  const auto found = columns_.find(Resolve(header));
  return found == columns_.end() ? nullptr : found->second;
}

}  // namespace shellcube::load
