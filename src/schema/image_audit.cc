#include "schema/image_audit.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <set>

#include "base/parallel.h"
#include "base/work.h"
#include "schema/labels.h"

namespace shellcube::schema {
namespace {

Status CheckEach(std::size_t count, absl::FunctionRef<bool(std::size_t)> is_right) {
  constexpr std::size_t kStretch = 1 << 13;
  constexpr std::size_t kMostThreads = 8;
  const auto check = [&](std::size_t stretch) -> Status {
    const auto some =
        std::views::iota(stretch * kStretch, std::min(count, (stretch + 1) * kStretch));
    if (std::ranges::all_of(some, is_right)) return {};
    return Fail(code::kCorrupt, "a dictionary's image changed while it was made",
                "Check the gateway's disk.");
  };
  return ParallelFor((count + kStretch - 1) / kStretch, std::min(CoreCount(), kMostThreads), check);
}

Status CheckHolds(const ColumnDictionary& column, const pb::ColumnDelta& delta) {
  const std::vector<std::string_view> labels = SplitLabels(delta.labels());
  SC_TRY(CheckEach(labels.size(), [&](std::size_t i) {
    const auto number = static_cast<std::int64_t>(delta.first() + i);
    const bool is_gone = labels[i] == kGoneLabel;
    const std::optional<std::int64_t> found = is_gone ? std::nullopt : column.Find(labels[i]);
    return found == number || ((is_gone || found) && column.Label(number) == labels[i]);
  }));
  return CheckEach(delta.values().size(), [&](std::size_t i) {
    return std::ranges::binary_search(column.values(), delta.values(static_cast<int>(i)));
  });
}

Status CheckOrder(const ColumnDictionary& column) {
  const auto order = column.order();
  const auto ranks = column.ranks();
  const auto values = column.values();
  SC_TRY(CheckEach(order.size(), [&](std::ptrdiff_t rank) {
    const std::uint32_t number = order[rank];
    const std::string label = column.Label(number);
    return label != kGoneLabel && std::cmp_equal(ranks[number], rank) &&
           (rank == 0 || column.Label(order[rank - 1]) <= label);
  }));
  const bool has_gone = order.size() != ranks.size();
  return CheckEach(values.size(), [&](std::ptrdiff_t place) {
    return (place == 0 || values[place - 1] < values[place]) &&
           (!has_gone || column.Label(values[place]) != kGoneLabel);
  });
}

}  // namespace

Status Audit(const Dictionary& dictionary, std::span<const Bytes> files) {
  return Attempt([&]() -> Status {
    std::set<ColumnId> columns;
    for (const Bytes& file : files) {
      const pb::DictionaryDelta delta = SC_TRY(DecodeDelta(std::string(file.view)));
      for (const pb::ColumnDelta& column : delta.columns()) {
        columns.insert(ColumnId{column.id()});
        SC_TRY(CheckHolds(dictionary.column(ColumnId{column.id()}), column));
      }
    }
    for (const ColumnId id : columns) SC_TRY(CheckOrder(dictionary.column(id)));
    return {};
  });
}

}  // namespace shellcube::schema
