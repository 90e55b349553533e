#include "schema/dictionary.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <format>
#include <limits>
#include <numeric>

#include "schema/labels.h"

namespace shellcube::schema {
namespace {

// An image is a Header, an Entry for each column, and the arrays that the entries point to.
struct Header {
  std::uint64_t magic = 0x3130474d49444353;  // "SCDIMG01"
  std::uint64_t columns = 0;
};

struct Section {
  std::uint64_t offset = 0;
  std::uint64_t count = 0;
};

struct Entry {
  std::uint64_t id = 0;
  Section text, offsets, order, ranks, slots, values;
};

constexpr std::uint32_t kEmptySlot = std::numeric_limits<std::uint32_t>::max();

template <class Array>
Section Write(std::string& image, const Array& array) {
  const Section section{.offset = image.size(), .count = array.size()};
  const auto bytes = std::as_bytes(std::span(array));
  image.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  image.resize((image.size() + 7) / 8 * 8);
  return section;
}

template <class T>
Result<std::span<const T>> Read(std::string_view image, Section section) {
  if (section.offset % 8 != 0 || section.offset > image.size() ||
      section.count > (image.size() - section.offset) / sizeof(T)) {
    return Fail(code::kCorrupt, "a dictionary image is cut short");
  }
  return std::span(reinterpret_cast<const T*>(image.data() + section.offset), section.count);
}

// Loads number their new labels in sorted runs, so merging the runs beats sorting afresh.
std::vector<std::uint32_t> BytewiseOrder(std::span<const std::string_view> labels) {
  std::vector<std::uint32_t> order(labels.size());
  std::ranges::iota(order, 0);
  std::vector<std::uint32_t*> runs;
  for (std::size_t i = 0; i < labels.size(); ++i) {
    if (i == 0 || labels[i] < labels[i - 1]) runs.push_back(&order[i]);
  }
  const auto start = [&](std::size_t run) {
    return run < runs.size() ? runs[run] : order.data() + order.size();
  };
  for (std::size_t width = 1; width < runs.size(); width *= 2) {
    for (std::size_t run = 0; run + width < runs.size(); run += 2 * width) {
      std::inplace_merge(start(run), start(run + width), start(run + (2 * width)),
                         [&](std::uint32_t a, std::uint32_t b) { return labels[a] < labels[b]; });
    }
  }
  return order;
}

// Open addressing, at most two thirds full.
std::vector<std::uint32_t> HashSlots(std::span<const std::string_view> labels) {
  std::vector<std::uint32_t> slots(std::bit_ceil((labels.size() * 3 / 2) + 1), kEmptySlot);
  const std::size_t mask = slots.size() - 1;
  for (std::uint32_t number = 0; number < labels.size(); ++number) {
    std::size_t slot = Checksum(labels[number]) & mask;
    while (slots[slot] != kEmptySlot) slot = (slot + 1) & mask;
    slots[slot] = number;
  }
  return slots;
}

Entry WriteColumn(std::string& image, const pb::ColumnDelta& column) {
  const std::vector<std::string_view> labels = SplitLabels(column.labels());
  std::vector<std::uint32_t> offsets(labels.size() + 1);
  std::partial_sum(column.labels().lengths().begin(), column.labels().lengths().end(),
                   offsets.begin() + 1);
  const std::vector<std::uint32_t> order = BytewiseOrder(labels);
  std::vector<std::uint32_t> ranks(order.size());
  for (std::uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  std::vector<std::int64_t> values(column.values().begin(), column.values().end());
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());

  return {.id = column.id(),
          .text = Write(image, column.labels().text()),
          .offsets = Write(image, offsets),
          .order = Write(image, order),
          .ranks = Write(image, ranks),
          .slots = Write(image, HashSlots(labels)),
          .values = Write(image, values)};
}

}  // namespace

Result<std::string> BuildImage(std::span<const Bytes> files) {
  const pb::DictionaryDelta whole = SC_TRY(JoinDeltas(files));
  std::vector<Entry> entries;
  const Header header{.columns = static_cast<std::uint64_t>(whole.columns_size())};
  std::string image(sizeof header + (header.columns * sizeof(Entry)), '\0');
  for (const pb::ColumnDelta& column : whole.columns()) {
    if (column.first() != 0) {
      return Fail(code::kCorrupt,
                  std::format("the dictionary lacks the first labels of column {}", column.id()));
    }
    entries.push_back(WriteColumn(image, column));
  }
  std::memcpy(image.data(), &header, sizeof header);
  std::ranges::copy(std::as_bytes(std::span(entries)),
                    reinterpret_cast<std::byte*>(image.data() + sizeof header));
  return image;
}

std::optional<std::int64_t> ColumnDictionary::Find(std::string_view label) const {
  if (slots_.empty()) return std::nullopt;
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t slot = Checksum(label) & mask; slots_[slot] != kEmptySlot;
       slot = (slot + 1) & mask) {
    if (Label(slots_[slot]) == label) return slots_[slot];
  }
  return std::nullopt;
}

std::size_t ColumnDictionary::LowerBound(std::string_view label) const {
  const auto label_of = [&](std::uint32_t number) { return Label(number); };
  return std::ranges::lower_bound(order_, label, {}, label_of) - order_.begin();
}

Result<Dictionary> Dictionary::Open(Bytes image) {
  const std::string_view bytes = image.view;
  const Header header = SC_TRY(Read<Header>(bytes, {.count = 1})).front();
  if (header.magic != Header().magic) {
    return Fail(code::kCorrupt, "a dictionary image has an unknown format or version");
  }
  Dictionary dictionary;
  dictionary.image_ = std::move(image);
  const auto entries =
      SC_TRY(Read<Entry>(bytes, {.offset = sizeof header, .count = header.columns}));
  for (const Entry& entry : entries) {
    if (entry.id > kMaxColumnId) return Fail(code::kCorrupt, "a dictionary image is damaged");
    dictionary.columns_.resize(std::max(dictionary.columns_.size(), entry.id + 1));
    ColumnDictionary& column = dictionary.columns_[entry.id];
    column.text_ = SC_TRY(Read<char>(bytes, entry.text)).data();
    column.offsets_ = SC_TRY(Read<std::uint32_t>(bytes, entry.offsets));
    column.order_ = SC_TRY(Read<std::uint32_t>(bytes, entry.order));
    column.ranks_ = SC_TRY(Read<std::uint32_t>(bytes, entry.ranks));
    column.slots_ = SC_TRY(Read<std::uint32_t>(bytes, entry.slots));
    column.values_ = SC_TRY(Read<std::int64_t>(bytes, entry.values));
  }
  return dictionary;
}

const ColumnDictionary& Dictionary::column(ColumnId id) const {
  static const ColumnDictionary kEmpty;
  const std::size_t at = std::to_underlying(id);
  return at < columns_.size() ? columns_[at] : kEmpty;
}

}  // namespace shellcube::schema
