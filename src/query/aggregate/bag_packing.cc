// A bag's form in a message. Its parts come in the order that they are declared, each after its
// size.
#include <algorithm>
#include <bit>
#include <numeric>

#include "base/work.h"
#include "query/aggregate/value_bag.h"

namespace shellcube::query {
namespace {

// It wraps around.
std::int64_t Step(std::uint64_t to, std::uint64_t from) {
  return static_cast<std::int64_t>(to - from);
}

// The first value, the steps from there to the others, and the counts.
void PackSorted(const ValueBag& bag, Packer& out) {
  out.Number(bag.values.size());
  if (bag.values.empty()) return;
  out.Signed(bag.values[0]);
  WorkVector<std::int64_t> steps(bag.values.size() - 1);
  std::transform(bag.values.begin() + 1, bag.values.end(), bag.values.begin(), steps.begin(), Step);
  out.Ints(steps);
  out.Ints(bag.counts);
}

void UnpackSorted(ValueBag& bag, Unpacker& in) {
  const std::size_t size = in.Number();
  if (size == 0) return;
  const std::int64_t first = in.Signed();
  const WorkVector<std::int64_t> steps = in.Ints(size - 1);
  bag.counts = in.Ints(size);
  if (!in.ok()) return;
  bag.values.resize(size, first);
  std::inclusive_scan(steps.begin(), steps.end(), bag.values.begin() + 1, std::plus(),
                      static_cast<std::uint64_t>(first));
}

void PackBag(const ValueBag& bag, Packer& out) {
  CheckpointNowAndThen();
  out.Number(bag.loose.size());
  out.Ints(bag.loose);
  PackSorted(bag, out);
  PackTally(bag.tally, out);
  out.Number(std::bit_cast<std::uint64_t>(bag.divisor));
  out.Number(bag.gaps.size());
  for (const ValueBag::Gap& gap : bag.gaps) {
    for (const std::int64_t number : {gap.low, gap.high, gap.count}) out.Signed(number);
  }
}

ValueBag UnpackBag(Unpacker& in) {
  CheckpointNowAndThen();
  ValueBag bag{.loose = in.Ints(in.Number())};
  UnpackSorted(bag, in);
  bag.tally = UnpackTally(in);
  bag.divisor = std::bit_cast<double>(in.Number());
  for (std::uint64_t gaps = in.Number(); gaps > 0 && in.ok(); --gaps) {
    const ValueBag::Gap gap{.low = in.Signed(), .high = in.Signed(), .count = in.Signed()};
    in.Require(gap.low <= gap.high && (bag.gaps.empty() || bag.gaps.back().high < gap.low));
    bag.gaps.push_back(gap);
  }
  return bag;
}

}  // namespace

void PackBags(std::span<const ValueBag> bags, Packer& out) {
  for (const ValueBag& bag : bags) PackBag(bag, out);
}

WorkVector<ValueBag> UnpackBags(std::size_t count, Unpacker& in) {
  WorkVector<ValueBag> bags;
  while (bags.size() < count && in.ok()) bags.push_back(UnpackBag(in));
  return bags;
}

}  // namespace shellcube::query
