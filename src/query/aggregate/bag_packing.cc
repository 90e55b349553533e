// A bag's form in a message. Its parts come in the order that they are declared, each after its
// size.
#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "base/work.h"
#include "query/aggregate/value_bag.h"

namespace shellcube::query {
namespace {

// It wraps around.
std::int64_t Step(std::uint64_t to, std::uint64_t from) {
  return static_cast<std::int64_t>(to - from);
}

// The first value, and the steps from there to the others. Requires: there are some.
void PackSteps(std::span<const std::int64_t> values, Packer& out) {
  out.Signed(values[0]);
  WorkVector<std::int64_t> steps(values.size() - 1);
  std::transform(values.begin() + 1, values.end(), values.begin(), steps.begin(), Step);
  out.Ints(steps);
}

WorkVector<std::int64_t> UnpackSteps(std::size_t size, Unpacker& in) {
  const std::int64_t first = in.Signed();
  const WorkVector<std::int64_t> steps = in.Ints(size - 1);
  if (!in.ok()) return {};
  WorkVector<std::int64_t> values(size, first);
  std::inclusive_scan(steps.begin(), steps.end(), values.begin() + 1, std::plus(),
                      static_cast<std::uint64_t>(first));
  return values;
}

// It goes by evenly spaced ones. A mistake costs a bit for each value.
bool AreRoughlySorted(std::span<const std::int64_t> values) {
  return values.size() > kPackedBlock &&
         std::ranges::is_sorted(values | std::views::stride(values.size() / 16));
}

// Twice their number, and one more if they go as steps.
void PackLoose(std::span<const std::int64_t> loose, Packer& out) {
  const bool is_sorted = AreRoughlySorted(loose);
  out.Number((2 * loose.size()) + (is_sorted ? 1 : 0));
  is_sorted ? PackSteps(loose, out) : out.Ints(loose);
}

WorkVector<std::int64_t> UnpackLoose(Unpacker& in) {
  const std::uint64_t head = in.Number();
  return head % 2 == 0 ? in.Ints(head / 2) : UnpackSteps(head / 2, in);
}

void PackSorted(const ValueBag& bag, Packer& out) {
  out.Number(bag.values.size());
  if (bag.values.empty()) return;
  PackSteps(bag.values, out);
  out.Ints(bag.counts);
}

void UnpackSorted(ValueBag& bag, Unpacker& in) {
  const std::size_t size = in.Number();
  if (size == 0) return;
  bag.values = UnpackSteps(size, in);
  bag.counts = in.Ints(size);
}

void PackBag(const ValueBag& bag, Packer& out) {
  CheckpointNowAndThen();
  PackLoose(bag.loose, out);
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
  ValueBag bag{.loose = UnpackLoose(in)};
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
