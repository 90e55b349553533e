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

const query::RemovedRows* RemovedIn(const MarkedRuns& list,
                                    const std::shared_ptr<const fragment::Run>& run) {
  const auto found = std::ranges::find(list.runs, run);
  return found == list.runs.end() ? nullptr : &list.removed[found - list.runs.begin()];
}

}  // namespace

Status MarkedRuns::FindRemoved(const MarkedRuns* earlier) {
  removed.assign(runs.size(), nullptr);
  fragment::Marks finder(marks);
  if (finder.empty()) return {};
  if (earlier != nullptr && earlier->marks.SerializeAsString() != marks.SerializeAsString()) {
    earlier = nullptr;
  }
  if (finder.has_keys()) {
    for (const auto& run : runs) finder.AddKeys(SC_TRY(finder.KeysIn(*run)));
  }
  for (auto [run, bits] : std::views::zip(runs, removed)) {
    const query::RemovedRows* known = earlier != nullptr ? RemovedIn(*earlier, run) : nullptr;
    // Keys come from the list's other runs, so the same marks may now take other rows of this one.
    bits = known != nullptr && !finder.has_keys() ? *known
                                                  : BitmapOf(SC_TRY(finder.In(*run)), run->rows());
    if (known != nullptr && *known && bits && **known == *bits) bits = *known;
  }
  return {};
}

}  // namespace shellcube::node
