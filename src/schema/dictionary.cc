#include "schema/dictionary.h"

#include <algorithm>
#include <cstring>
#include <format>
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

template <class T>
Result<std::span<const T>> Read(std::string_view image, Section section) {
  if (section.offset % 8 != 0 || section.offset > image.size() ||
      section.count > (image.size() - section.offset) / sizeof(T)) {
    return Fail(code::kCorrupt, "a dictionary image is cut short");
  }
  return std::span(reinterpret_cast<const T*>(image.data() + section.offset), section.count);
}

// The numbers from `first` on, by their labels. Loads number new labels in sorted runs, so merging
// the runs beats sorting afresh.
std::vector<std::uint32_t> SortNumbers(LabelList labels, std::size_t first) {
  std::vector<std::uint32_t> order(labels.size() - first);
  std::ranges::iota(order, first);
  std::vector<std::uint32_t*> runs;
  for (std::uint32_t& number : order) {
    if (number == first || labels[number] < labels[number - 1]) runs.push_back(&number);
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

// `known` is the order of the first labels. The rest are put into it by galloping, which reads few
// of its labels when they are few.
std::vector<std::uint32_t> BytewiseOrder(LabelList labels, std::span<const std::uint32_t> known) {
  std::vector<std::uint32_t> order;
  order.reserve(labels.size());
  for (const std::uint32_t number : SortNumbers(labels, known.size())) {
    const auto is_before = [&](std::uint32_t other) { return labels[other] < labels[number]; };
    std::size_t reach = 1;
    while (reach < known.size() && is_before(known[reach])) reach *= 2;
    const auto range = known.first(std::min(reach, known.size())).subspan(reach / 2);
    const std::size_t before =
        (reach / 2) + (std::ranges::partition_point(range, is_before) - range.begin());
    order.insert(order.end(), known.begin(), known.begin() + static_cast<std::ptrdiff_t>(before));
    order.push_back(number);
    known = known.subspan(before);
  }
  order.insert(order.end(), known.begin(), known.end());
  return order;
}

bool StartsWith(LabelList labels, LabelList start) {
  if (start.size() == 0 || start.size() > labels.size()) return false;
  return std::ranges::equal(labels.offsets.first(start.offsets.size()), start.offsets) &&
         std::memcmp(labels.text, start.text, start.offsets.back()) == 0;
}

}  // namespace

class ImageBuilder {
 public:
  explicit ImageBuilder(const pb::DictionaryDelta& whole)
      : header_{.columns = static_cast<std::uint64_t>(whole.columns_size())} {
    // Untouched memory costs nothing, and growing would copy the image again and again.
    constexpr std::size_t kMostBytesPerLabel = 36;
    std::size_t most = sizeof header_;
    for (const pb::ColumnDelta& column : whole.columns()) {
      most += (2 * sizeof(Entry)) + column.labels().text().size() +
              (kMostBytesPerLabel * (column.labels().lengths_size() + column.values_size()));
    }
    image_.reserve(most);
    image_.resize(sizeof header_ + (header_.columns * sizeof(Entry)));
  }

  void Add(const pb::ColumnDelta& column, const ColumnDictionary& earlier) {
    const std::vector<std::uint32_t> offsets = OffsetsOf(column.labels());
    const LabelList labels{.text = column.labels().text().data(), .offsets = offsets};
    const ColumnDictionary known =
        StartsWith(labels, earlier.labels_) ? earlier : ColumnDictionary();
    std::vector<LabelSlot> slots(known.slots_.begin(), known.slots_.end());
    IndexLabels(labels, known.size(), slots);
    const std::vector<std::uint32_t> order = BytewiseOrder(labels, known.order_);
    std::vector<std::uint32_t> ranks(order.size());
    for (std::uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
    std::vector<std::int64_t> values(column.values().begin(), column.values().end());
    std::ranges::sort(values);
    values.erase(std::ranges::unique(values).begin(), values.end());

    entries_.push_back({.id = column.id(),
                        .text = Write(column.labels().text()),
                        .offsets = Write(offsets),
                        .order = Write(order),
                        .ranks = Write(ranks),
                        .slots = Write(slots),
                        .values = Write(values)});
  }

  std::string Finish() && {
    std::memcpy(image_.data(), &header_, sizeof header_);
    std::ranges::copy(std::as_bytes(std::span(entries_)),
                      reinterpret_cast<std::byte*>(image_.data() + sizeof header_));
    return std::move(image_);
  }

 private:
  Section Write(const auto& array) {
    const Section section{.offset = image_.size(), .count = array.size()};
    const auto bytes = std::as_bytes(std::span(array));
    image_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    image_.resize((image_.size() + 7) / 8 * 8);
    return section;
  }

  Header header_;
  std::vector<Entry> entries_;
  std::string image_;
};

Result<std::string> BuildImage(std::span<const Bytes> files, const Dictionary& earlier) {
  const pb::DictionaryDelta whole = SC_TRY(JoinDeltas(files));
  ImageBuilder builder(whole);
  for (const pb::ColumnDelta& column : whole.columns()) {
    if (column.first() != 0) {
      return Fail(code::kCorrupt,
                  std::format("the dictionary lacks the first labels of column {}", column.id()));
    }
    builder.Add(column, earlier.column(ColumnId{column.id()}));
  }
  return std::move(builder).Finish();
}

std::optional<std::int64_t> ColumnDictionary::Find(std::string_view label) const {
  return FindLabel(labels_, slots_, label, HashLabel(label));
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
    column.labels_.text = SC_TRY(Read<char>(bytes, entry.text)).data();
    column.labels_.offsets = SC_TRY(Read<std::uint32_t>(bytes, entry.offsets));
    column.order_ = SC_TRY(Read<std::uint32_t>(bytes, entry.order));
    column.ranks_ = SC_TRY(Read<std::uint32_t>(bytes, entry.ranks));
    column.slots_ = SC_TRY(Read<LabelSlot>(bytes, entry.slots));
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
