#include "base/packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

#include "base/bit_packing.h"
#include "base/work.h"

namespace shellcube {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kBlock = kPackedBlock;
using BlockBuffer = std::array<char, (kBlock + 1) * sizeof(std::uint64_t)>;

std::size_t BytesFor(std::size_t bits) { return (bits + 7) / 8; }

}  // namespace

void Packer::MakeRoomFor(std::size_t more) {
  if (bytes_.size() + more <= bytes_.capacity()) return;
  const std::size_t room = std::max(bytes_.size() + more, 2 * bytes_.capacity());
  Checkpoint(room);
  bytes_.reserve(room);
}

void Packer::Number(std::uint64_t number) {
  constexpr std::size_t kLongestNumber = 10;
  MakeRoomFor(kLongestNumber);
  for (; number >= 0x80; number >>= 7) bytes_.push_back(static_cast<char>(number | 0x80));
  bytes_.push_back(static_cast<char>(number));
}

void Packer::Signed(std::int64_t number) {
  Number(static_cast<std::uint64_t>((number << 1) ^ (number >> 63)));
}

void Packer::Text(std::string_view text) {
  Number(text.size());
  MakeRoomFor(text.size());
  bytes_.append(text);
}

void Packer::Block(std::span<const std::int64_t> values) {
  CheckpointNowAndThen();
  std::int64_t low = values[0];
  std::int64_t high = values[0];
  for (const std::int64_t value : values) {
    low = std::min(low, value);
    high = std::max(high, value);
  }
  const auto base = static_cast<std::uint64_t>(low);
  auto width = static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(high) - base));
  if (width > kMaxNarrowWidth) width = 64;
  Signed(low);
  Number(width);
  if (width == 0) return;

  BlockBuffer buffer;
  PackBits(values, base, width, buffer.data());
  MakeRoomFor(buffer.size());
  bytes_.append(buffer.data(), BytesFor(values.size() * width));
}

void Packer::Ints(std::span<const std::int64_t> values) {
  for (std::size_t start = 0; start < values.size(); start += kBlock) {
    Block(values.subspan(start, std::min(kBlock, values.size() - start)));
  }
}

void Packer::WideInts(std::span<const Int128> values) {
  WorkVector<std::int64_t> half(values.size());
  bool is_wide = false;
  for (std::size_t i = 0; i < values.size(); ++i) {
    half[i] = static_cast<std::int64_t>(values[i]);
    is_wide |= half[i] != values[i];
  }
  Ints(half);
  Number(is_wide ? 1 : 0);
  if (!is_wide) return;
  for (std::size_t i = 0; i < values.size(); ++i) {
    half[i] = static_cast<std::int64_t>(values[i] >> 64);
  }
  Ints(half);
}

void Packer::Flags(std::span<const std::uint8_t> flags) {
  const bool any = !flags.empty() && std::memchr(flags.data(), 1, flags.size()) != nullptr;
  Number(any ? 1 : 0);
  if (!any) return;
  const std::size_t start = bytes_.size();
  bytes_.resize(start + BytesFor(flags.size()));
  PackFlags(flags, &bytes_[start]);
}

void Packer::Values(const Column& column) {
  Ints(column.values);
  Flags(column.nulls);
}

bool Unpacker::Require(bool condition) {
  if (!condition) {
    ok_ = false;
    rest_ = {};
  }
  return ok_;
}

std::string_view Unpacker::Take(std::size_t bytes) {
  if (!Require(bytes <= rest_.size())) return {};
  const std::string_view taken = rest_.substr(0, bytes);
  rest_.remove_prefix(bytes);
  return taken;
}

std::uint64_t Unpacker::Number() {
  std::uint64_t number = 0;
  for (unsigned shift = 0; Require(shift < 64 && !rest_.empty()); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(rest_.front());
    rest_.remove_prefix(1);
    number |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  return 0;
}

std::int64_t Unpacker::Signed() {
  const std::uint64_t number = Number();
  return static_cast<std::int64_t>((number >> 1) ^ -(number & 1));
}

std::string_view Unpacker::Text() { return Take(Number()); }

struct Unpacker::Block {
  std::uint64_t base = 0;
  std::uint64_t width = 0;
  std::string_view packed;

  [[nodiscard]] std::uint64_t mask() const {
    return width == 64 ? ~std::uint64_t{0} : (std::uint64_t{1} << width) - 1;
  }
};

Unpacker::Block Unpacker::NextBlock(std::size_t count) {
  CheckpointNowAndThen();
  Block block{.base = static_cast<std::uint64_t>(Signed()), .width = Number()};
  if (!Require(block.width <= kMaxNarrowWidth || block.width == 64)) return {};
  block.packed = Take(BytesFor(count * block.width));
  return block;
}

WorkVector<std::int64_t> Unpacker::Ints(std::size_t count) {
  if (!Require(count <= max_count_)) return {};
  WorkVector<std::int64_t> values(selected_ ? selected_->size() : count);
  std::size_t done = 0;
  BlockBuffer padded;
  for (std::size_t start = 0; start < count; start += kBlock) {
    const std::size_t end = std::min(start + kBlock, count);
    const Block block = NextBlock(end - start);
    if (!ok_) return {};
    // Words are read past the end of the block, which is safe only if the input goes on.
    const char* in = block.packed.data();
    if (rest_.size() < sizeof(std::uint64_t)) {
      std::fill_n(std::ranges::copy(block.packed, padded.begin()).out, sizeof(std::uint64_t), 0);
      in = padded.data();
    }
    const auto at = [in, base = block.base, mask = block.mask()](std::size_t bit) {
      std::uint64_t word = 0;
      std::memcpy(&word, in + (bit / 8), sizeof word);
      return static_cast<std::int64_t>(base + ((word >> (bit % 8)) & mask));
    };
    std::int64_t* const out = values.data();
    const std::size_t width = block.width;
    if (!selected_) {
      UnpackBits(in, block.base, width, std::span(values).subspan(start, end - start));
      continue;
    }
    const std::span<const std::uint32_t> positions = *selected_;
    for (; done < positions.size() && positions[done] < end; ++done) {
      out[done] = at((positions[done] - start) * width);
    }
  }
  return values;
}

WorkVector<std::pair<std::int64_t, std::int64_t>> Unpacker::Bounds(std::size_t count) {
  WorkVector<std::pair<std::int64_t, std::int64_t>> bounds;
  for (std::size_t start = 0; start < count; start += kBlock) {
    const Block block = NextBlock(std::min(kBlock, count - start));
    if (!ok_) return {};
    const auto low = static_cast<std::int64_t>(block.base);
    bounds.emplace_back(
        low, static_cast<std::int64_t>(std::min<Int128>(Int128{low} + block.mask(),
                                                        std::numeric_limits<std::int64_t>::max())));
  }
  return bounds;
}

WorkVector<Int128> Unpacker::WideInts(std::size_t count) {
  const WorkVector<std::int64_t> low = Ints(count);
  WorkVector<Int128> values(low.begin(), low.end());
  if (Number() != 0) {
    const WorkVector<std::int64_t> high = Ints(count);
    for (std::size_t i = 0; i < high.size(); ++i) {
      values[i] = (Int128{high[i]} << 64) | static_cast<std::uint64_t>(low[i]);
    }
  }
  if (!ok_) return {};
  return values;
}

WorkVector<std::uint8_t> Unpacker::Flags(std::size_t count) {
  const bool any = Number() != 0;
  const std::string_view bits = Take(any ? BytesFor(count) : 0);
  if (!Require(count <= max_count_)) return {};
  WorkVector<std::uint8_t> flags(selected_ ? selected_->size() : count);
  if (!any) return flags;
  const auto at = [in = bits.data()](std::size_t i) -> std::uint8_t {
    return (static_cast<std::uint8_t>(in[i / 8]) >> (i % 8)) & 1U;
  };
  if (selected_) {
    std::ranges::transform(*selected_, flags.begin(), at);
  } else {
    UnpackFlags(bits.data(), flags);
  }
  return flags;
}

Column Unpacker::Values(std::size_t count) {
  Column column{.values = Ints(count), .nulls = Flags(count)};
  if (!ok_) return {};
  return column;
}

}  // namespace shellcube
