#include "fragment/stored_column.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <format>
#include <ranges>

#include "base/array_heap.h"
#include "base/checked_copy.h"
#include "base/paging.h"
#include "fragment/fetch_queue.h"
#include "fragment/packed.h"
#include "fragment/planes.h"
#include "fragment/run_format.h"

namespace shellcube::fragment {
namespace {

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr std::size_t kBlockWords = kBlockRows / 64;
// Of all the streams of a column together, with a checksum for each that may have a plane.
constexpr std::size_t kMostBlockBytes =
    sizeof(BlockHeader) + (9 * kBlockWords) + (64 * (PlaneBytes(kBlockRows) + kChecksumBytes));

std::size_t ArrayBytes(std::size_t rows, std::size_t width) {
  return (64 * WordsFor(rows) * width) + kSpareBytes;
}

std::size_t RowsOf(const Fragment& fragment, std::size_t block) {
  return std::min(kBlockRows, fragment.rows - (block * kBlockRows));
}

std::shared_ptr<char> MakeArray(std::size_t bytes) {
  std::size_t room = bytes + kLineBytes;
  auto block = MakeWorkArray<char>(room);
  void* start = block.get();
  auto* array = static_cast<char*>(std::align(kLineBytes, bytes, start, room));
  return {std::move(block), array};
}

std::shared_ptr<const char* const> OnlyArray(const std::shared_ptr<char>& array) {
  const auto both =
      std::make_shared<std::pair<const char*, std::shared_ptr<char>>>(array.get(), array);
  return {both, &both->first};
}

// Calls `use` with a value of the unsigned type of that width.
void ByWidth(std::size_t width, auto use) {
  if (width == 1) return use(std::uint8_t{});
  if (width == 2) return use(std::uint16_t{});
  if (width == 4) return use(std::uint32_t{});
  use(std::uint64_t{});
}

}  // namespace

Result<StoredColumn> StoredColumn::Plain(const RunFile& file, std::span<const Fragment> fragments,
                                         const pb::RunStream& stream, unsigned bits,
                                         std::uint64_t common, std::uint64_t base) {
  StoredColumn column;
  column.fragments_ = fragments;
  column.width_ = std::bit_ceil(PlaneBytes(bits));
  column.common_ = common;
  column.base_ = column.width_ == 8 ? base : 0;
  SC_TRY(column.AddStream(file, stream, bits));
  return column;
}

Result<StoredColumn> StoredColumn::OfLevel(const RunFile& file, std::span<const Fragment> fragments,
                                           const pb::RunDimension& dimension, int depth,
                                           std::span<const std::uint32_t> elements) {
  StoredColumn column;
  column.fragments_ = fragments;
  column.is_by_entity_ = dimension.is_by_entity();
  unsigned bits = 0;
  for (const pb::RunLevel& level : dimension.levels() | std::views::take(depth + 1)) {
    if (column.streams_.empty() || level.bits() > bits) {
      SC_TRY(column.AddStream(file, level.stream(), level.bits() - bits));
    }
    bits = level.bits();
  }
  column.common_ = dimension.common_code() >> (dimension.levels().rbegin()->bits() - bits);
  if (elements.empty()) {
    column.width_ = sizeof(std::uint32_t);
    return column;
  }

  const std::size_t width = column.width_ = WidthFor(std::ranges::max(elements));
  column.table_bytes_at_ = width == 1 ? 0 : width * 64 * WordsFor(elements.size());
  const std::size_t bytes =
      std::max(column.table_bytes_at_ + (256 * width), elements.size()) + kSpareBytes;
  column.table_ = MakeArray(bytes);
  char* table = column.table_.get();
  std::fill(table + (width * elements.size()), table + bytes, 0);
  ByWidth(width, [&]<class T>(T) { std::ranges::copy(elements, reinterpret_cast<T*>(table)); });
  for (std::size_t byte = 0; width > 1 && byte < width; ++byte) {
    std::ranges::transform(elements | std::views::take(256),
                           table + column.table_bytes_at_ + (256 * byte),
                           [&](std::uint32_t element) { return element >> (8 * byte); });
  }
  return column;
}

Status StoredColumn::AddStream(const RunFile& file, const pb::RunStream& stream, unsigned bits) {
  const std::string_view body = file.body();
  const auto& ends = stream.ends();
  if (fragments_.empty() || std::cmp_not_equal(ends.size(), fragments_.size()) ||
      !std::ranges::is_sorted(ends) || stream.offset() > body.size() ||
      *ends.rbegin() > body.size() - stream.offset()) {
    return Damaged("a column is out of bounds");
  }
  file_ = body.data();
  bits_ += bits;
  streams_.push_back(
      {.data = file_ + stream.offset(), .ends = ends.data(), .salt = stream.salt(), .bits = bits});
  return {};
}

StoredColumn StoredColumn::Derived(std::span<const Fragment> fragments, Derive derive) {
  StoredColumn column;
  column.fragments_ = fragments;
  column.width_ = sizeof(std::int64_t);
  column.derive_ = std::move(derive);
  return column;
}

std::size_t StoredColumn::BlocksOf(std::size_t fragment) const {
  return (fragments_[fragment].rows + kBlockRows - 1) / kBlockRows;
}

// The list needs no checksum of its own: a wrong entry gives bytes that fail the block's.
std::string_view StoredColumn::Find(const Stream& stream, std::size_t fragment,
                                    std::size_t block) const {
  const std::string_view stored = stream.Of(fragment);
  const std::size_t list_bytes = sizeof(std::uint32_t) * BlocksOf(fragment);
  if (stored.size() < list_bytes) return {};
  const auto end_of = [&](std::size_t index) {
    std::uint32_t end = 0;
    std::memcpy(&end, stored.data() + (index * sizeof end), sizeof end);
    asm("" : "+r"(end));  // The file may change, so it must be read just once.
    return std::size_t{end};
  };
  const std::size_t begin = block == 0 ? list_bytes : end_of(block - 1);
  const std::size_t end = end_of(block);
  if (begin + kChecksumBytes > end || end > stored.size()) return {};
  return {stored.data() + begin, end - begin};
}

Error StoredColumn::DamageAt(const Stream& stream, std::size_t fragment) const {
  return Damaged(std::format("a block after byte {} fails its checksum, or has the wrong size",
                             stream.Of(fragment).data() - file_))
      .error();
}

std::size_t StoredColumn::CopyChecked(const Stream& stream, std::size_t fragment, std::size_t block,
                                      std::span<std::uint8_t> out) const {
  const std::string_view stored = Find(stream, fragment, block);
  if (!stored.empty() && stored.size() <= out.size()) {
    std::memcpy(out.data(), stored.data(), stored.size());
    // The next block is probably as long, and arrives while this one is used.
    FetchBytes(stored.end(), stored.size());
    const std::string_view copy(reinterpret_cast<char*>(out.data()),
                                stored.size() - kChecksumBytes);
    if ((Checksum(copy) ^ LoadWord(&out[copy.size()])) == BlockKey(stream.salt, fragment, block)) {
      return copy.size();
    }
  }
  throw Work::Stopped(DamageAt(stream, fragment));
}

Status StoredColumn::Verify() const {
  for (const Stream& stream : streams_) {
    for (std::size_t fragment = 0; fragment < fragments_.size(); ++fragment) {
      for (std::size_t block = 0; block < BlocksOf(fragment); ++block) {
        std::string_view stored = Find(stream, fragment, block);
        if (stored.empty()) return std::unexpected(DamageAt(stream, fragment));
        stored.remove_suffix(kChecksumBytes);
        if ((Checksum(stored) ^ LoadWord(stored.end())) != BlockKey(stream.salt, fragment, block)) {
          return std::unexpected(DamageAt(stream, fragment));
        }
      }
    }
  }
  return {};
}

struct StoredColumn::CheckedBlock {
  CheckedBlock() {}  // NOLINT(*-member-init, *-equals-default): Load writes before it reads.

  alignas(kLineBytes) std::array<std::uint8_t, kMostBlockBytes + kSpareBytes> copy;
  std::array<Word, kBlockWords + 8> present;
  std::array<const std::uint8_t*, 64> planes;
};

PackedBlock StoredColumn::Load(std::size_t fragment, std::size_t block,
                               CheckedBlock& checked) const {
  auto& [copy, present, planes] = checked;
  PackedBlock packed{.rows = RowsOf(fragments_[fragment], block),
                     .common = common_,
                     .table = table_.get(),
                     .table_bytes = reinterpret_cast<std::uint8_t*>(table_.get()) + table_bytes_at_,
                     .base = base_};
  const auto check = [&](bool is_sound) {
    if (!is_sound) throw Work::Stopped(DamageAt(streams_[0], fragment));
  };
  std::span<std::uint8_t> room(copy.data(), kMostBlockBytes);
  std::size_t bytes = CopyChecked(streams_[0], fragment, block, room);
  BlockHeader header;
  std::memcpy(&header, room.data(), sizeof header);
  check(header.count <= packed.rows && header.bits <= streams_[0].bits);
  packed.count = header.count;
  std::size_t skipped = sizeof header;
  if (const std::size_t row_words = WordsFor(packed.rows); packed.count < packed.rows) {
    packed.present = present.data();
    if (packed.count == 0) {
      present.fill(0);
    } else {
      skipped += UnpackBitmap(&room[skipped], row_words, present.data());
      check(CountBits(present.data(), row_words) == packed.count);
    }
  }

  const std::size_t stride = PlaneBytes(packed.count);
  std::size_t first = planes.size();
  for (const Stream& stream : streams_) {
    const bool is_head = &stream == streams_.data();
    if (!is_head && packed.count == 0) break;
    if (!is_head) bytes = CopyChecked(stream, fragment, block, room);
    const std::size_t bits = is_head ? header.bits : stream.bits;
    check(bytes == skipped + (bits * stride));
    for (std::size_t bit = bits; bit-- > 0;) planes[--first] = &room[skipped + (bit * stride)];
    room = room.subspan(bytes);
    skipped = 0;
  }
  packed.planes = std::span(planes).subspan(first);
  return packed;
}

Word StoredColumn::Unpack(std::size_t fragment, std::size_t block, Word words, void* out) const {
  if (derive_) {
    const std::size_t rows = 64 * WordsFor(RowsOf(fragments_[fragment], block));
    const Status derived = derive_(fragment, block, {static_cast<std::int64_t*>(out), rows});
    if (!derived) throw Work::Stopped(derived.error());
    return ~Word{0};
  }
  CheckedBlock checked;
  return UnpackBlock(Load(fragment, block, checked), words, width_, out);
}

void StoredColumn::Match(std::size_t fragment, std::size_t block, const NumberSet& set,
                         Word* out) const {
  CheckedBlock checked;
  MatchBlock(Load(fragment, block, checked), set, out);
}

std::shared_ptr<const char> StoredColumn::UnpackWhole(std::size_t fragment,
                                                      std::shared_ptr<char> array) const {
  for (const Stream& stream : streams_) WillRead(stream.Of(fragment));
  for (std::size_t block = 0; block < BlocksOf(fragment); ++block) {
    Unpack(fragment, block, ~Word{0}, array.get() + (block * kBlockRows * width_));
  }
  return array;
}

std::size_t StoredColumn::StoredBytes(std::size_t fragment) const {
  std::size_t bytes = 0;
  for (const Stream& stream : streams_) bytes += stream.Of(fragment).size();
  return bytes;
}

void StoredColumn::Credit(std::size_t fragment, double uses) const {
  constexpr double kNsARow = 0.02;  // Against reading the unpacked array from memory.
  constexpr double kNsALookUp = 0.25;
  const std::size_t stored = StoredBytes(fragment);
  // Longer codes are translated one at a time.
  const std::size_t look_ups = table_ && bits_ > 8 ? 8 * stored / bits_ : 0;
  const double saving_ns = CopyingNs(stored) + (kNsARow * fragments_[fragment].rows) +
                           (kNsALookUp * static_cast<double>(look_ups));
  kept_->slot(fragment).Credit(cache::Worth(uses * saving_ns));
}

bool StoredColumn::IsWorthKeepingForMatches(std::size_t fragment) const {
  constexpr double kNsAnUnpackedByte = 0.06;  // To bring it from memory and test it.
  if (kept_ == nullptr) return false;
  const std::size_t bytes = ArrayBytes(fragments_[fragment].rows, width_);
  const double saving_ns =
      CopyingNs(StoredBytes(fragment)) - (kNsAnUnpackedByte * static_cast<double>(bytes));
  cache::AnySlot& slot = kept_->slot(fragment);
  if (saving_ns <= 0 || slot.is_full()) return false;
  slot.Credit(cache::Worth(saving_ns));
  // It must first have lost about as much as unpacking it would take.
  constexpr double kFillingNsAByte = 0.2;
  return slot.worth() > cache::Worth(kFillingNsAByte * static_cast<double>(bytes)) &&
         slot.MakeRoom(bytes);
}

void StoredColumn::Announce(std::size_t fragment) const {
  for (const Stream& stream : streams_) {
    const std::string_view stored = stream.Of(fragment);
    WillRead(stored);
    FetchBytes(stored.data(), stored.size() / BlocksOf(fragment));
  }
}

BlockReader StoredColumn::Open(std::size_t fragment) const {
  BlockReader reader;
  reader.width_ = width_;
  reader.column_ = this;
  reader.fragment_ = fragment;
  const std::size_t bytes = ArrayBytes(fragments_[fragment].rows, width_);
  if (kept_ != nullptr) {
    const cache::AnySlot& slot = kept_->slot(fragment);
    const bool is_first_use = slot.worth() == cache::Worth();
    Credit(fragment, 1);
    if (!is_first_use && !slot.is_full() && slot.MakeRoom(bytes)) {
      const Work::Outside shared;
      reader.whole_ = UnpackWhole(fragment, ArrayHeap::OfProcess().Make(bytes));
      kept_->Put(fragment, reader.whole_, bytes);
    }
  }
  if (reader.whole_) return reader;
  if (is_by_entity_) {
    reader.whole_ = UnpackWhole(fragment, MakeArray(bytes));
  } else {
    Announce(fragment);
  }
  return reader;
}

void StoredColumn::ListMissing(std::size_t fragment, std::vector<std::string_view>& ranges) const {
  if (kept_ != nullptr && kept_->slot(fragment).is_full()) return;
  for (const Stream& stream : streams_) ranges.push_back(stream.Of(fragment));
}

template <class T>
void StoredColumn::ReadAll(T* out) const {
  const std::shared_ptr<char> buffer = MakeArray(ArrayBytes(kBlockRows, width_));
  for (std::size_t fragment = 0; fragment < fragments_.size(); ++fragment) {
    for (const Stream& stream : streams_) WillRead(stream.Of(fragment));
    for (std::size_t row = 0; row < fragments_[fragment].rows; row += kBlockRows) {
      Unpack(fragment, row / kBlockRows, ~Word{0}, buffer.get());
      ByWidth(width_, [&]<class Element>(Element) {
        out = std::copy_n(reinterpret_cast<const Element*>(buffer.get()),
                          std::min(kBlockRows, fragments_[fragment].rows - row), out);
      });
    }
  }
}
template void StoredColumn::ReadAll(std::uint32_t* out) const;
template void StoredColumn::ReadAll(std::int64_t* out) const;

const void* BlockReader::Unpack(std::size_t block, Word words) {
  if (!buffer_) {
    const std::size_t rows = column_->fragments_[fragment_].rows;
    buffer_ = MakeArray(ArrayBytes(std::min(kBlockRows, rows), width_));
  }
  if (block != block_) {
    block_ = ~0UZ;
    words_ = column_->Unpack(fragment_, block, words, buffer_.get()) | words;
    block_ = block;
  } else if ((words & ~words_) != 0) {
    // Whoever comes back for more would come again. The same bytes give the words that it has.
    column_->Unpack(fragment_, block, ~words_, buffer_.get());
    words_ = ~Word{0};
  }
  return buffer_.get();
}

BlockReader ColumnView::Open(std::size_t fragment) const {
  if (!IsUnpacked(fragment)) return stored->Open(fragment);
  // Counting a use takes far longer than the rest of this, so only a random few count, for more.
  constexpr std::uint64_t kUsesACount = 8;
  static constinit thread_local std::uint64_t uses = 0;
  if (Mix(++uses) % kUsesACount == 0 && stored) stored->Credit(fragment, kUsesACount);
  BlockReader reader;
  reader.whole_ = {std::shared_ptr<void>(), arrays.get()[fragment]};
  reader.width_ = width;
  return reader;
}

ColumnView ColumnView::OfBytes(std::span<const std::uint8_t> bytes) {
  const std::shared_ptr<char> array = MakeArray(ArrayBytes(bytes.size(), 1));
  std::fill(std::ranges::copy(bytes, array.get()).out, array.get() + ArrayBytes(bytes.size(), 1),
            0);
  return {.arrays = OnlyArray(array)};
}

MeasureView MeasureView::Of(const Column& values) {
  const std::size_t rows = values.size();
  MeasureView view;
  view.width = sizeof(std::int64_t);
  view.has_nulls = std::ranges::contains(values.nulls, 1);
  if (view.has_nulls) view.null = UnusedValue(values);
  const std::shared_ptr<char> array = MakeArray(ArrayBytes(rows, view.width));
  auto* __restrict out = reinterpret_cast<std::int64_t*>(array.get());
  std::int64_t low = INT64_MAX;
  std::int64_t high = INT64_MIN;
  const auto widen = [&](std::int64_t value) {
    low = std::min(low, value);
    high = std::max(high, value);
    return value;
  };
  if (view.has_nulls) {
    std::ranges::transform(values.values, values.nulls, out,
                           [&, null = view.null](std::int64_t value, bool is_null) {
                             return is_null ? null : widen(value);
                           });
  } else {
    std::ranges::transform(values.values, out, widen);
  }
  view.low = low;
  view.high = high;
  std::fill(out + rows, out + (64 * WordsFor(rows)), rows == 0 ? 0 : out[0]);
  view.arrays = OnlyArray(array);
  return view;
}

}  // namespace shellcube::fragment
