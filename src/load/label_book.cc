#include "load/label_book.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <format>
#include <memory_resource>
#include <mutex>
#include <numeric>
#include <shared_mutex>

#include "schema/dictionary.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::load {

struct LabelBook::Page {
  std::string name;
  bool is_level = false;
  pb::ColumnDelta stored;
  std::once_flag indexed;  // Whichever thread needs a column first indexes it.

  std::shared_mutex mutex;
  absl::flat_hash_map<std::string_view, std::uint32_t> numbers;
  absl::flat_hash_set<std::int64_t> values;
  std::pmr::monotonic_buffer_resource new_text;
  pb::ColumnDelta added;

  void Remember(std::string_view label, std::int64_t number) {
    auto* copy = static_cast<char*>(new_text.allocate(label.size() + 1, 1));
    std::ranges::copy(label, copy);
    numbers.try_emplace({copy, label.size()}, number);
  }

  [[nodiscard]] Status CheckRoom() const {
    if (!is_level || numbers.size() + values.size() < schema::kMaxLevelValues) return {};
    return Fail(code::kLimit,
                std::format("level '{}' would pass the limit of {} distinct values", name,
                            schema::kMaxLevelValues),
                "Make it the entity or a measure, or leave it out of the table.");
  }
};

LabelBook::LabelBook(const pb::TableSchema& schema, pb::DictionaryDelta stored, Assigner assigner)
    : assigner_(std::move(assigner)) {
  for (const schema::ColumnRef& ref : schema::Columns(schema)) {
    if (ref.role == schema::Role::kMeasure) continue;
    Page& page = *(pages_[ref.column->id()] = std::make_unique<Page>());
    page.name = ref.name();
    page.is_level = ref.role == schema::Role::kLevel;
    page.added.set_id(ref.column->id());
  }
  for (pb::ColumnDelta& column : *stored.mutable_columns()) {
    if (!Has(column.id())) continue;
    Page& page = *pages_[column.id()];
    label_bytes_ += column.labels().text().size();
    page.added.set_first(column.labels().lengths_size());
    page.stored = std::move(column);
  }
}

LabelBook::~LabelBook() = default;

LabelBook::Page& LabelBook::PageOf(std::uint32_t column) {
  Page& page = *pages_.at(column);
  std::call_once(page.indexed, [&] {
    page.numbers.reserve(page.stored.labels().lengths_size());
    for (const std::string_view label : schema::SplitLabels(page.stored.labels())) {
      page.numbers.emplace(label, page.numbers.size());
    }
    page.values.insert(page.stored.values().begin(), page.stored.values().end());
  });
  return page;
}

LabelBook::Numbers LabelBook::Find(std::uint32_t column, std::span<const std::string_view> labels) {
  Page& page = PageOf(column);
  Numbers numbers(labels.size());
  const std::shared_lock lock(page.mutex);
  for (std::size_t i = 0; i < labels.size(); ++i) {
    const auto found = page.numbers.find(labels[i]);
    numbers[i] = found == page.numbers.end() ? kUnknown : std::int64_t{found->second};
  }
  return numbers;
}

Result<LabelBook::Numbers> LabelBook::Add(std::uint32_t column,
                                          std::span<const std::string_view> labels) {
  Page& page = PageOf(column);
  if (!assigner_) return Assign(page, labels);
  Numbers numbers = SC_TRY(assigner_(column, labels));
  const std::scoped_lock lock(page.mutex);
  for (std::size_t i = 0; i < labels.size(); ++i) page.Remember(labels[i], numbers[i]);
  return numbers;
}

Result<LabelBook::Numbers> LabelBook::Assign(Page& page, std::span<const std::string_view> labels) {
  Numbers numbers = Find(page.added.id(), labels);
  std::vector<std::uint32_t> unknown;
  for (std::uint32_t i = 0; i < labels.size(); ++i) {
    if (numbers[i] == kUnknown) unknown.push_back(i);
  }
  std::ranges::sort(unknown, {}, [&](std::uint32_t i) { return labels[i]; });

  const std::scoped_lock lock(page.mutex);
  for (const std::uint32_t i : unknown) {
    if (const auto found = page.numbers.find(labels[i]); found != page.numbers.end()) {
      numbers[i] = found->second;
      continue;
    }
    SC_TRY(page.CheckRoom());
    if ((label_bytes_ += labels[i].size()) > schema::kMaxDictionaryBytes) {
      return Fail(code::kLimit,
                  std::format("column '{}' would take the table past the limit of {} MiB of labels",
                              page.name, schema::kMaxDictionaryBytes >> 20),
                  "Use shorter labels, or integers.");
    }
    numbers[i] = std::ssize(page.numbers);
    page.Remember(labels[i], numbers[i]);
    schema::AddLabel(*page.added.mutable_labels(), labels[i]);
  }
  return numbers;
}

Status LabelBook::Note(std::uint32_t column, std::span<const std::int64_t> values) {
  Page& page = PageOf(column);
  {
    const std::shared_lock lock(page.mutex);
    if (std::ranges::all_of(values, [&](auto value) { return page.values.contains(value); })) {
      return {};
    }
  }
  const std::scoped_lock lock(page.mutex);
  for (const std::int64_t value : values) {
    if (page.values.contains(value)) continue;
    SC_TRY(page.CheckRoom());
    page.values.insert(value);
    page.added.add_values(value);
  }
  return {};
}

pb::DictionaryDelta LabelBook::Additions() const {
  pb::DictionaryDelta delta;
  for (const auto& [id, page] : pages_) {
    const std::shared_lock lock(page->mutex);
    if (page->added.has_labels() || !page->added.values().empty()) {
      *delta.add_columns() = page->added;
    }
  }
  return delta;
}

}  // namespace shellcube::load
