#include "load/label_book.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <format>
#include <mutex>
#include <ranges>
#include <shared_mutex>

#include "cluster/runtime/process.h"
#include "schema/dictionary.h"
#include "schema/label_index.h"
#include "schema/labels.h"
#include "schema/schema.h"

namespace shellcube::load {

struct LabelBook::Page {
  std::string name;
  bool is_level = false;
  std::size_t most_values = schema::kMaxLevelValues;
  pb::ColumnDelta stored;
  std::once_flag indexed;  // Whichever thread needs a column first indexes it.

  std::shared_mutex mutex;
  std::string text;
  std::vector<std::uint32_t> offsets;
  std::vector<schema::LabelSlot> slots;
  // A label's number is its position, except for those after the stored ones that an assigner gave.
  Numbers assigned;
  absl::flat_hash_set<std::int64_t> values;
  std::size_t stored_labels = 0;
  std::size_t gone_labels = 0;  // Among those.
  std::vector<std::int64_t> added_values;

  [[nodiscard]] schema::LabelList list() const { return {.text = text.data(), .offsets = offsets}; }

  void Append(std::span<const std::string_view> labels) {
    const std::size_t before = list().size();
    // Doubling would hold it three times over, and pages that are only reserved cost nothing.
    if (text.size() > schema::kMaxDictionaryBytes / 32) text.reserve(schema::kMaxDictionaryBytes);
    for (const std::string_view label : labels) offsets.push_back(text.append(label).size());
    schema::IndexLabels(list(), before, slots);
  }

  [[nodiscard]] Status CheckRoom(std::size_t more) const {
    if (!is_level || list().size() - gone_labels + values.size() + more <= most_values) return {};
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
  }
  for (pb::ColumnDelta& column : *stored.mutable_columns()) {
    if (!Has(column.id())) continue;
    Page& page = *pages_[column.id()];
    label_bytes_ += column.labels().text().size();
    page.stored_labels = column.labels().lengths_size();
    std::ignore = Hold(page.stored_labels + column.values_size(), column.labels().text().size());
    page.stored = std::move(column);
  }
}

LabelBook::~LabelBook() = default;

void LabelBook::AllowForRemoved(std::uint64_t rows) {
  for (const auto& page : pages_ | std::views::values) {
    const std::uint64_t stored = page->stored_labels + page->stored.values_size();
    page->most_values += std::min<std::uint64_t>({rows, stored, schema::kMaxLevelValues});
  }
}

Status LabelBook::Hold(std::size_t values, std::size_t text_bytes) {
  constexpr std::size_t kIndexBytes = 24;  // For each value, in a list and a hash table.
  static const std::uint64_t kUsableBytes = cluster::UsableMemoryBytes();
  if ((held_bytes_ += text_bytes + (values * kIndexBytes)) <= kUsableBytes / 2) return {};
  return Fail(code::kOutOfMemory,
              std::format("the table's labels would take over half of this loader's {} MiB",
                          kUsableBytes >> 20),
              "Load on a machine, or in a container, with more memory.");
}

LabelBook::Page& LabelBook::PageOf(std::uint32_t column) {
  Page& page = *pages_.at(column);
  std::call_once(page.indexed, [&] {
    page.gone_labels = schema::CountGone(page.stored.labels());
    page.offsets = schema::OffsetsOf(page.stored.labels());
    page.text = std::move(*page.stored.mutable_labels()->mutable_text());
    schema::IndexLabels(page.list(), 0, page.slots);
    page.values.insert(page.stored.values().begin(), page.stored.values().end());
  });
  return page;
}

LabelBook::Numbers LabelBook::Find(std::uint32_t column, std::span<const std::string_view> labels) {
  Page& page = PageOf(column);
  const std::shared_lock lock(page.mutex);
  Numbers numbers = schema::FindLabels(page.list(), page.slots, labels);
  const auto stored = static_cast<std::int64_t>(page.stored_labels);
  for (std::int64_t& number : numbers) {
    if (assigner_ && number >= stored) number = page.assigned[number - stored];
  }
  return numbers;
}

Result<LabelBook::Numbers> LabelBook::Add(const pb::DictionaryDelta& labels) {
  Numbers numbers;
  if (!assigner_) {
    for (const pb::ColumnDelta& column : labels.columns()) {
      std::ranges::copy(SC_TRY(Assign(column.id(), schema::SplitLabels(column.labels()))),
                        std::back_inserter(numbers));
    }
    return numbers;
  }
  numbers = SC_TRY(assigner_(labels));
  std::span<const std::int64_t> rest = numbers;
  for (const pb::ColumnDelta& column : labels.columns()) {
    const std::vector<std::string_view> split = schema::SplitLabels(column.labels());
    Page& page = PageOf(column.id());
    const std::scoped_lock lock(page.mutex);
    SC_TRY(Hold(split.size(), column.labels().text().size()));
    page.Append(split);
    std::ranges::copy(rest.first(split.size()), std::back_inserter(page.assigned));
    rest = rest.subspan(split.size());
  }
  return numbers;
}

Result<LabelBook::Numbers> LabelBook::Assign(std::uint32_t column,
                                             std::span<const std::string_view> labels) {
  Page& page = PageOf(column);
  Numbers numbers = Find(column, labels);
  std::vector<std::pair<std::string_view, std::size_t>> unknown;
  for (std::size_t i = 0; i < labels.size(); ++i) {
    if (numbers[i] == kUnknown) unknown.emplace_back(labels[i], i);
  }
  if (unknown.empty()) return numbers;
  std::ranges::sort(unknown);
  const auto keys = std::views::keys(unknown);
  const std::vector<std::string_view> sorted(keys.begin(), keys.end());

  const std::scoped_lock lock(page.mutex);
  const Numbers meanwhile = schema::FindLabels(page.list(), page.slots, sorted);
  std::vector<std::string_view> fresh;
  std::size_t fresh_bytes = 0;
  for (std::size_t i = 0; i < sorted.size(); ++i) {
    if (meanwhile[i] == kUnknown && (fresh.empty() || fresh.back() != sorted[i])) {
      fresh_bytes += fresh.emplace_back(sorted[i]).size();
    }
    const auto last = static_cast<std::int64_t>(page.list().size() + fresh.size()) - 1;
    numbers[unknown[i].second] = meanwhile[i] == kUnknown ? last : meanwhile[i];
  }
  SC_TRY(page.CheckRoom(fresh.size()));
  if ((label_bytes_ += fresh_bytes) > schema::kMaxDictionaryBytes) {
    return Fail(code::kLimit,
                std::format("column '{}' would take the table past the limit of {} MiB of labels",
                            page.name, schema::kMaxDictionaryBytes >> 20),
                "Use shorter labels, or integers.");
  }
  SC_TRY(Hold(fresh.size(), fresh_bytes));
  page.Append(fresh);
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
    SC_TRY(page.CheckRoom(1));
    SC_TRY(Hold(1, 0));
    page.values.insert(value);
    page.added_values.push_back(value);
  }
  return {};
}

Status LabelBook::WriteAdditions(schema::DeltaCutter& out) const {
  for (const auto& [id, page] : pages_) {
    const std::shared_lock lock(page->mutex);
    const schema::LabelList labels = page->list();
    for (std::size_t number = page->stored_labels; !assigner_ && number < labels.size(); ++number) {
      SC_TRY(out.AddLabel(id, number, labels[number]));
    }
    for (const std::int64_t value : page->added_values) SC_TRY(out.AddValue(id, value));
  }
  return {};
}

pb::DictionaryDelta LabelBook::Additions() const {
  std::vector<Bytes> deltas;
  schema::DeltaCutter cutter([&](const pb::DictionaryDelta& delta) {
    deltas.push_back(Bytes::Own(schema::EncodeDelta(delta)));
    return Status();
  });
  SC_CHECK(WriteAdditions(cutter) && cutter.Flush());
  return schema::JoinDeltas(deltas).value();
}

}  // namespace shellcube::load
