// In a chunk, a dimension's ranks are:
//
// - One byte, 64 + 2 * k + b.
// - If b is 1, a bit for each row. Rows whose bit is clear have rank 0, and the others' codes are
//   of their rank less 1.
// - Codes, to a whole byte: exponential Golomb of order k, lowest bit first, which is z zeros, a
//   one, and z + k bits. The rank after the last stands for a path that the common paths lack.
// - For each such row, a number with a bit for each NULL level, and the others' zigzag labels.
#include "fragment/rank_code.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#include "fragment/numbers.h"
#include "fragment/packed.h"

namespace shellcube::fragment {
namespace {

// So that one load reads any code.
constexpr std::uint32_t kMostZeros = std::bit_width(kMostRank + 1) - 1;
constexpr std::size_t kMostCodeBytes = 7;
static_assert((2 * kMostZeros) + 1 + (RankCode::kForms / 2) - 1 <= 8 * kMostCodeBytes);

constexpr std::uint32_t ZerosOf(std::uint32_t number, std::uint32_t order) {
  return std::bit_width((number >> order) + 1) - 1;
}

// Each number is `least` more than what is written. Returns the end.
char* WriteCodes(std::span<const std::uint32_t> numbers, std::uint32_t least, std::uint32_t order,
                 char* at) {
  std::uint64_t pending = 0;
  std::uint32_t filled = 0;
  for (const std::uint32_t number : numbers) {
    const std::uint32_t zeros = ZerosOf(number - least, order);
    const std::uint64_t rest = number - least + (1U << order) - (1U << (zeros + order));
    pending |= ((2 * rest) + 1) << (zeros + filled);
    filled += (2 * zeros) + 1 + order;
    std::memcpy(at, &pending, sizeof pending);
    at += filled / 8;
    pending >>= filled & ~7U;
    filled %= 8;
  }
  return at + (filled > 0 ? 1 : 0);
}

bool ReadCodes(std::string_view& bytes, std::uint32_t least, std::uint32_t order,
               std::span<std::uint32_t> numbers) {
  const char* data = bytes.data();
  const std::size_t end = 8 * bytes.size();
  std::size_t bit = 0;
  for (std::uint32_t& number : numbers) {
    const std::uint64_t word = LoadWord(data + (bit / 8)) >> (bit % 8);
    const std::uint32_t zeros = std::countr_zero(word);
    bit += (2 * zeros) + 1 + order;
    if (zeros > kMostZeros || bit > end) return false;
    const std::uint64_t top = std::uint64_t{1} << (zeros + order);
    number = ((word >> (zeros + 1)) & (top - 1)) + top - (1U << order) + least;
  }
  bytes.remove_prefix((bit + 7) / 8);
  return true;
}

}  // namespace

std::size_t RankCode::ChooseForm(std::span<const std::uint32_t> sample) {
  const std::uint32_t highest = sample.empty() ? 0 : LowestAndHighest(sample).second;
  const std::uint32_t forms = std::min<std::uint32_t>(2 * (std::bit_width(highest) + 1), kForms);
  std::size_t fewest_bits = std::numeric_limits<std::size_t>::max();
  for (std::uint32_t form = 0; form < forms; ++form) {
    const std::uint32_t least = form % 2;
    std::size_t bits = least * sample.size();
    for (const std::uint32_t rank : sample) {
      if (rank >= least) bits += (2 * ZerosOf(rank - least, form / 2)) + 1 + (form / 2);
    }
    if (bits >= fewest_bits) continue;
    fewest_bits = bits;
    form_ = form;
  }
  return fewest_bits;
}

void RankCode::Write(std::span<const std::uint32_t> ranks, std::string& out) {
  if (has_bitmap()) {
    bitmap_.resize(std::max(bitmap_.size(), WordsFor(ranks.size()) + 1));
    coded_.resize(std::max(coded_.size(), ranks.size() + kWriteAhead));
    MarkDifferent(ranks, 0, bitmap_.data());
    out.append(reinterpret_cast<const char*>(bitmap_.data()), BitmapBytes(ranks.size()));
    // Keep reads past the end.
    expanded_.resize(std::max(expanded_.size(), ranks.size() + kWriteAhead));
    std::ranges::copy(ranks, expanded_.begin());
    ranks = {coded_.data(),
             Keep(expanded_.data(), ranks.size(), bitmap_.data(), false, coded_.data())};
  }
  const std::size_t start = out.size();
  out.resize_and_overwrite(
      start + (kMostCodeBytes * ranks.size()) + sizeof(Word), [&](char* text, std::size_t) {
        return WriteCodes(ranks, has_bitmap() ? 1 : 0, order(), text + start) - text;
      });
}

std::optional<std::span<std::uint32_t>> RankCode::Read(std::size_t count, std::string_view& bytes) {
  if (bytes.size() < BitmapBytes(count)) return {};
  std::size_t coded = count;
  if (has_bitmap()) {
    bitmap_.assign(WordsFor(count) + 1, 0);
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(bitmap_.data()), BitmapBytes(count)));
    coded = CountBits(bitmap_.data(), bitmap_.size());
  }
  coded_.resize(std::max(coded_.size(), coded + kWriteAhead));
  if (!ReadCodes(bytes, has_bitmap() ? 1 : 0, order(), {coded_.data(), coded})) return {};
  if (!has_bitmap()) return std::span(coded_.data(), count);
  expanded_.resize(std::max(expanded_.size(), count + kWriteAhead));
  Expand(coded_.data(), bitmap_.data(), count, 0, expanded_.data());
  return std::span(expanded_.data(), count);
}

}  // namespace shellcube::fragment
