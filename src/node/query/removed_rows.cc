#include "node/query/removed_rows.h"

#include <algorithm>
#include <ranges>

#include "fragment/marks.h"

namespace shellcube::node {
namespace {

query::RemovedRows BitmapOf(const fragment::RowNumbers& rows, std::size_t run_rows) {
  if (rows.empty()) return nullptr;
  auto bits = std::make_shared<std::vector<fragment::Word>>(fragment::WordsFor(run_rows));
  for (const std::uint32_t row : rows) fragment::SetBit(bits->data(), row);
  return bits;
}

}  // namespace

Status MarkedRuns::FindRemoved(const MarkedRuns* earlier) {
  removed.assign(runs.size(), nullptr);
  fragment::Marks finder(marks);
  if (finder.empty()) return {};
  if (earlier != nullptr && earlier->marks.SerializeAsString() != marks.SerializeAsString()) {
    earlier = nullptr;
  }
  bool lacks_keys = finder.has_keys();
  for (auto [run, bits] : std::views::zip(runs, removed)) {
    if (earlier != nullptr) {
      if (const auto same = std::ranges::find(earlier->runs, run); same != earlier->runs.end()) {
        bits = earlier->removed[same - earlier->runs.begin()];
        continue;
      }
    }
    if (std::exchange(lacks_keys, false)) {
      for (const auto& any : runs) finder.AddKeys(SC_TRY(finder.KeysIn(*any)));
    }
    bits = BitmapOf(SC_TRY(finder.In(*run)), run->rows());
  }
  return {};
}

}  // namespace shellcube::node
