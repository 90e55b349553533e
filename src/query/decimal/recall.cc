#include "query/decimal/recall.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "base/memory_account.h"
#include "base/memory_shares.h"
#include "query/scan/scratch.h"

namespace shellcube::query::decimal {
namespace {

constexpr std::uint64_t kScaleByte = 0xff;
constexpr std::uint64_t kLeastKnown = 4096;
constexpr std::uint64_t kMostKnown = 1 << 19;  // They take 16 MiB.
constexpr std::uint64_t kTablesInMemory =
    100;  // So that none makes a small node refuse a statement.
// Filling a table costs more than it saves, so only a scan that has already been long gets one.
constexpr std::size_t kRowsForAPlace = 2;

}  // namespace

Status Recall::Evaluate(const pb::Expr& expr, std::span<const Input> args,
                        std::span<const Word> wanted, const Parts& parts) {
  const auto varies = [](const Input& arg) { return arg.mask != Input::kConstant; };
  if ((expr.value() & kIsNarrow) == 0 || std::ranges::count_if(args, varies) != 1)
    return decimal::Evaluate(expr, args, wanted, parts);
  const std::size_t position = std::ranges::find_if(args, varies) - args.begin();
  const std::int64_t* values = args[position].values;
  if (known_.empty()) {
    NoteComputed(values, wanted.front(), 64 * wanted.size());
    return decimal::Evaluate(expr, args, wanted, parts);
  }

  const scan::ScratchFrame frame;
  auto* unknown = scan::Take<std::uint32_t>(64 * wanted.size());
  const std::size_t count = Find(values, wanted, parts, unknown);
  if (count == 0) return {};
  const std::size_t words = fragment::WordsFor(count);
  Word* all = scan::Take<Word>(words);
  std::fill_n(all, words, ~Word{0});
  all[words - 1] >>= -count % 64;
  auto* fresh = scan::Take<std::int64_t>(64 * words);
  for (std::size_t i = 0; i < 64 * words; ++i) fresh[i] = values[unknown[std::min(i, count - 1)]];
  std::vector<Input> fresh_args(args.begin(), args.end());
  fresh_args[position].values = fresh;
  Parts made{};
  for (int part = 0; part <= kScale; ++part) made[part] = scan::Take<std::int64_t>(64 * words);
  SC_TRY(decimal::Evaluate(expr, fresh_args, {all, words}, made));
  for (std::size_t i = 0; i < count; ++i) {
    Known& known = known_[fresh[i] & (known_.size() - 1)];
    known.tag = (fresh[i] & ~kScaleByte) + made[kScale][i] + 1;
    parts[kScale][unknown[i]] = made[kScale][i];
    for (std::size_t limb = 0; limb < known.limbs.size(); ++limb)
      parts[kWhole + limb][unknown[i]] = known.limbs[limb] = made[kWhole + limb][i];
  }
  NoteComputed(fresh, all[0], count);
  return {};
}

std::size_t Recall::Find(const std::int64_t* values, std::span<const Word> wanted,
                         const Parts& parts, std::uint32_t* unknown) const {
  constexpr std::size_t kAhead = 32;
  const std::size_t rows = 64 * wanted.size();
  const Known* table = known_.data();
  const std::size_t mask = known_.size() - 1;
  const Parts out = parts;
  std::size_t count = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    __builtin_prefetch(&table[values[std::min(row + kAhead, rows - 1)] & mask]);
    const Known known = table[values[row] & mask];
    const std::uint64_t scale = known.tag - (values[row] & ~kScaleByte) - 1;
    out[kScale][row] = static_cast<std::int64_t>(scale);
    for (std::size_t limb = 0; limb < known.limbs.size(); ++limb)
      out[kWhole + limb][row] = known.limbs[limb];
    unknown[count] = row;
    count += Word{scale >= kScaleByte} & (wanted[row / 64] >> (row % 64));
  }
  for (const Part part : {kHigh, kLastDecimals}) std::fill_n(out[part], rows, 0);
  for (std::size_t w = 0; w < wanted.size(); ++w) {
    for (Word others = ~wanted[w]; others != 0; others &= others - 1) {
      for (int part = kWhole; part <= kScale; ++part)
        out[part][(64 * w) + std::countr_zero(others)] = 0;
    }
  }
  return count;
}

void Recall::NoteComputed(const std::int64_t* values, Word sample, std::size_t rows) {
  if (sample == 0) return;
  for (; sample != 0; sample &= sample - 1) {
    low_ = std::min(low_, values[std::countr_zero(sample)]);
    high_ = std::max(high_, values[std::countr_zero(sample)]);
  }
  computed_ += rows;
  const std::uint64_t span = static_cast<std::uint64_t>(high_) - static_cast<std::uint64_t>(low_);
  const std::size_t size = span < kMostKnown ? std::bit_ceil(std::max(span + 1, kLeastKnown)) : 0;
  if (size == known_.size() || computed_ < kRowsForAPlace * size) return;
  const std::size_t bytes = size * sizeof(Known);
  const bool has_room = bytes <= memory::Limit() / kTablesInMemory && !MemoryShares::IsShort(bytes);
  known_ = WorkVector<Known>(has_room ? size : 0);
  computed_ = 0;
}

}  // namespace shellcube::query::decimal
