#include "cube/skewed_ints.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

namespace shellcube::cube {
namespace {

// Then a length or a value's digits fit in a word, wherever in a byte they begin.
constexpr unsigned kMostBits = 55;
// In place of an order.
constexpr unsigned kAllEqual = 62;
constexpr unsigned kFixedWidths = 63;

using Buffer = std::array<char, (kMostSkewedInts + 2) * sizeof(std::uint64_t)>;

class BitWriter {
 public:
  explicit BitWriter(Buffer& buffer) : begin_(buffer.data()), next_(begin_) {}

  void Put(std::uint64_t bits, unsigned count) {
    pending_ |= bits << used_;
    used_ += count;
    std::memcpy(next_, &pending_, sizeof pending_);
    next_ += used_ / 8;
    pending_ >>= used_ & ~7U;
    used_ %= 8;
  }
  [[nodiscard]] std::string_view written() const { return {begin_, next_ + (used_ > 0 ? 1 : 0)}; }

 private:
  char* begin_;
  char* next_;
  std::uint64_t pending_ = 0;
  unsigned used_ = 0;
};

std::uint64_t WordAt(const Buffer& buffer, std::size_t byte) {
  std::uint64_t word = 0;
  std::memcpy(&word, &buffer[byte], sizeof word);
  return word;
}

// A value of up to `order` bits takes one more than that, and each further bit takes two.
unsigned BestOrder(std::span<const std::uint8_t> widths, unsigned widest) {
  constexpr std::size_t kStride = 5;  // A sample will do.
  std::array<unsigned, kMostBits + 1> counts{};
  for (std::size_t i = 0; i < widths.size(); i += kStride) ++counts[widths[i]];
  unsigned best = 0;
  for (unsigned least = std::numeric_limits<unsigned>::max(), order = 0; order <= widest; ++order) {
    unsigned bits = 0;
    for (unsigned width = 0; width <= widest; ++width)
      bits += counts[width] * (width <= order ? order + 1 : (2 * width) - order);
    if (bits >= least) continue;
    least = bits;
    best = order;
  }
  return best;
}

// Words may be read past its end.
std::size_t ReadPadded(Unpacker& in, Buffer& buffer) {
  const std::string_view text = in.Text();
  if (!in.Require(text.size() + sizeof(std::uint64_t) <= buffer.size())) return 0;
  std::fill_n(std::ranges::copy(text, buffer.begin()).out, sizeof(std::uint64_t), 0);
  return text.size();
}

}  // namespace

void PackSkewed(std::span<const std::int64_t> values, Packer& out) {
  if (values.empty()) return;
  std::int64_t low = values[0];
  std::int64_t high = low;
  for (const std::int64_t value : values) {
    low = std::min(low, value);
    high = std::max(high, value);
  }
  const auto excess = [low](std::int64_t value) {
    return static_cast<std::uint64_t>(value) - static_cast<std::uint64_t>(low);
  };
  const unsigned widest = std::bit_width(excess(high));
  if (widest > kMostBits) {
    out.Number(kFixedWidths);
    return out.Ints(values);
  }
  std::array<std::uint8_t, kMostSkewedInts> widths;
  for (std::size_t i = 0; widest > 0 && i < values.size(); ++i)
    widths[i] = 63 - std::countl_zero((2 * excess(values[i])) + 1);
  const unsigned order =
      widest == 0 ? kAllEqual : BestOrder(std::span(widths).first(values.size()), widest);
  out.Number(order);
  out.Signed(low);
  if (order == kAllEqual) return;

  Buffer length_bytes;
  Buffer digit_bytes;
  BitWriter lengths(length_bytes);
  BitWriter digits(digit_bytes);
  for (std::size_t i = 0; i < values.size(); ++i) {
    const unsigned width = std::max<unsigned>(widths[i], order);
    const unsigned beyond = width - order;
    const unsigned kept = width - static_cast<unsigned>(beyond != 0);  // Its top bit is implied.
    lengths.Put(std::uint64_t{1} << beyond, beyond + 1);
    digits.Put(excess(values[i]) & ((std::uint64_t{1} << kept) - 1), kept);
  }
  out.Text(lengths.written());
  out.Text(digits.written());
}

void UnpackSkewed(Unpacker& in, std::span<std::int64_t> values) {
  if (values.empty()) return;
  const std::uint64_t order = in.Number();
  if (order == kFixedWidths) {
    std::ranges::copy(in.Ints(values.size()), values.begin());
    return;
  }
  const std::int64_t low = in.Signed();
  if (order == kAllEqual || !in.Require(order <= kMostBits)) {
    std::ranges::fill(values, low);
    return;
  }
  Buffer lengths;
  Buffer digits;
  const std::size_t length_bytes = ReadPadded(in, lengths);
  const std::size_t digit_bytes = ReadPadded(in, digits);
  if (!in.ok()) return;

  std::array<std::uint16_t, kMostSkewedInts + 64> ends;  // Of each length, in bits.
  std::size_t count = 0;
  for (std::size_t byte = 0; byte < length_bytes && count <= values.size(); byte += 8) {
    for (std::uint64_t word = WordAt(lengths, byte); word != 0; word &= word - 1)
      ends[count++] = (8 * byte) + std::countr_zero(word);
  }
  if (!in.Require(count == values.size())) return;
  std::size_t bit = 0;
  for (std::size_t i = 0, begin = 0; i < count; begin = ends[i++] + 1) {
    const std::uint64_t is_long = ends[i] != begin ? 1 : 0;
    const std::uint64_t kept =
        std::min<std::uint64_t>(order + ends[i] - begin - is_long, kMostBits);
    const std::uint64_t word = WordAt(digits, bit / 8) >> (bit % 8);
    const std::uint64_t excess = (word & ((std::uint64_t{1} << kept) - 1)) | (is_long << kept);
    values[i] = static_cast<std::int64_t>(excess + static_cast<std::uint64_t>(low));
    bit += kept;
  }
  in.Require((bit + 7) / 8 == digit_bytes);
}

}  // namespace shellcube::cube
