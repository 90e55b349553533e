#include "fragment/stream_writer.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bytes.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"
#include "fragment/planes.h"
#include "fragment/run_format.h"
#include "fragment/unpacked.h"

namespace shellcube::fragment {
namespace {

constexpr std::size_t kBlockWords = kBlockRows / 64;

class StreamWriter {
 public:
  // `most_bytes` is what the blocks may come to, without their framing.
  StreamWriter(std::size_t most_bytes, std::size_t blocks) {
    stream_.bytes.resize_and_overwrite(most_bytes + (12 * blocks) + kSpareBytes,
                                       [](char* /*unused*/, std::size_t size) { return size; });
  }

  void BeginFragment(std::size_t blocks) {
    list_ = next_entry_ = size_;
    size_ += sizeof(std::uint32_t) * blocks;
  }
  [[nodiscard]] std::uint8_t* room() { return reinterpret_cast<std::uint8_t*>(At(size_)); }

  void EndBlock(std::size_t bytes) {
    const std::uint64_t checksum = Checksum({At(size_), bytes});
    salt_ = Mix(salt_ + checksum);
    checksums_.push_back({.at = size_ + bytes,
                          .checksum = checksum,
                          .fragment = static_cast<std::size_t>(stream_.entry.ends_size()),
                          .block = (next_entry_ - list_) / sizeof(std::uint32_t)});
    size_ += bytes + sizeof checksum;
    const auto end = static_cast<std::uint32_t>(size_ - list_);
    std::memcpy(At(next_entry_), &end, sizeof end);
    next_entry_ += sizeof end;
  }
  void EndFragment() { stream_.entry.add_ends(size_); }

  WrittenStream Finish() && {
    for (const Pending& pending : checksums_) {
      const auto keyed = pending.checksum ^ BlockKey(salt_, pending.fragment, pending.block);
      std::memcpy(At(pending.at), &keyed, sizeof keyed);
    }
    stream_.entry.set_salt(salt_);
    // A sparse column takes far less than its room.
    return {.bytes = stream_.bytes.substr(0, size_), .entry = std::move(stream_.entry)};
  }

 private:
  struct Pending {
    std::size_t at = 0;
    std::uint64_t checksum = 0;
    std::size_t fragment = 0;
    std::size_t block = 0;
  };

  char* At(std::size_t offset) { return stream_.bytes.data() + offset; }

  WrittenStream stream_;
  std::size_t size_ = 0;
  std::size_t list_ = 0;
  std::size_t next_entry_ = 0;
  std::uint64_t salt_ = 0;
  std::vector<Pending> checksums_;
};

void MarkUncommon(std::span<const std::uint32_t> numbers, std::uint32_t common, Word* out) {
  MarkDifferent(numbers, common, out);
}
void MarkUncommon(std::span<const std::uint64_t> numbers, std::uint64_t common, Word* out) {
  std::fill_n(out, WordsFor(numbers.size()), 0);
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    out[i / 64] |= Word{numbers[i] != common} << (i % 64);
  }
}

void KeepMarked(std::span<const std::uint32_t> numbers, const Word* marks, std::uint32_t* out) {
  Keep(numbers.data(), numbers.size(), marks, false, out);
}
void KeepMarked(std::span<const std::uint64_t> numbers, const Word* marks, std::uint64_t* out) {
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    *out = numbers[i];
    out += TestBit(marks, i) ? 1 : 0;
  }
}

template <class T>
void WriteBlock(std::span<const T> numbers, std::span<const std::uint32_t> lengths, T common,
                std::span<StreamWriter> writers) {
  // NOLINTBEGIN(*-member-init): they are written before they are read.
  std::array<Word, kBlockWords> uncommon;
  std::array<T, kBlockRows + kWriteAhead> kept;
  // NOLINTEND(*-member-init)
  const std::size_t words = WordsFor(numbers.size());
  const std::size_t bits = lengths.back();
  MarkUncommon(numbers, common, uncommon.data());
  const std::size_t count = CountBits(uncommon.data(), words);
  std::uint8_t* head = writers[0].room();
  std::size_t skipped = sizeof(BlockHeader);
  // Leaving rows out costs time to read, so it must save a fifth of the bytes.
  const auto pays = [&](std::size_t bitmap_bytes) {
    return 5 * (bitmap_bytes + (bits * PlaneBytes(count))) < 4 * bits * PlaneBytes(numbers.size());
  };
  if (count == 0) {
    numbers = {};
  } else if (pays(words)) {
    if (const std::size_t bytes = PackBitmap({uncommon.data(), words}, head + skipped);
        pays(bytes)) {
      skipped += bytes;
      KeepMarked(numbers, uncommon.data(), kept.data());
      numbers = {kept.data(), count};
    }
  }

  BlockHeader header{.count = static_cast<std::uint16_t>(numbers.size())};
  // The first stream leaves out its leading planes of zeros.
  T all = 0;
  for (const T number : numbers) all |= number;
  header.bits = std::bit_width(all) - std::min<int>(std::bit_width(all), bits - lengths[0]);
  std::memcpy(head, &header, sizeof header);
  for (std::size_t i = 0; i < lengths.size(); ++i) {
    const std::size_t planes = i == 0 ? header.bits : lengths[i] - lengths[i - 1];
    if (i != 0 && planes == 0) continue;
    ToPlanes(numbers, bits - lengths[i], planes, writers[i].room() + skipped);
    writers[i].EndBlock(std::exchange(skipped, 0) + (planes * PlaneBytes(numbers.size())));
  }
}

}  // namespace

template <class T>
std::vector<WrittenStream> WriteStreams(std::span<const T> numbers,
                                        std::span<const std::uint32_t> fragment_ends,
                                        std::span<const std::uint32_t> lengths, T common) {
  const std::size_t blocks = (numbers.size() / kBlockRows) + fragment_ends.size();
  std::vector<StreamWriter> writers;
  std::vector<std::size_t> written;
  for (std::size_t i = 0; i < lengths.size(); ++i) {
    const std::size_t bits = lengths[i] - (i == 0 ? 0 : lengths[i - 1]);
    const std::size_t heads = i == 0 ? blocks * (sizeof(BlockHeader) + (9 * kBlockWords)) : 0;
    writers.emplace_back(heads + (bits * (PlaneBytes(numbers.size()) + blocks)), blocks);
    if (i == 0 || bits != 0) written.push_back(i);
  }
  for (std::size_t row = 0; const std::size_t end : fragment_ends) {
    for (const auto i : written)
      writers[i].BeginFragment((end - row + kBlockRows - 1) / kBlockRows);
    for (; row < end; row = std::min(end, row + kBlockRows)) {
      WriteBlock(numbers.subspan(row, std::min(end - row, kBlockRows)), lengths, common, writers);
    }
    for (const auto i : written) writers[i].EndFragment();
  }
  std::vector<WrittenStream> streams;
  for (StreamWriter& writer : writers) streams.push_back(std::move(writer).Finish());
  return streams;
}

template std::vector<WrittenStream> WriteStreams(std::span<const std::uint32_t>,
                                                 std::span<const std::uint32_t>,
                                                 std::span<const std::uint32_t>, std::uint32_t);
template std::vector<WrittenStream> WriteStreams(std::span<const std::uint64_t>,
                                                 std::span<const std::uint32_t>,
                                                 std::span<const std::uint32_t>, std::uint64_t);

}  // namespace shellcube::fragment
