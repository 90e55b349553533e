#include "schema/dictionary_image.h"

#include <algorithm>
#include <cstring>
#include <format>
#include <map>
#include <numeric>
#include <ranges>

#include "schema/dictionary.h"
#include "schema/image_audit.h"
#include "schema/label_index.h"
#include "schema/labels.h"

namespace shellcube::schema {
namespace {

using image::Entry;
using image::Header;
using image::Section;

// By their labels. Loads number new labels in sorted runs, so merging the runs beats sorting
// afresh.
void SortNumbers(LabelList labels, std::span<std::uint32_t> order) {
  std::vector<std::uint32_t> runs;
  for (std::uint32_t at = 0; at < order.size(); ++at) {
    if (at == 0 || labels[order[at]] < labels[order[at - 1]]) runs.push_back(at);
  }
  const auto start = [&](std::size_t run) {
    return order.data() + (run < runs.size() ? runs[run] : order.size());
  };
  for (std::size_t width = 1; width < runs.size(); width *= 2) {
    for (std::size_t run = 0; run + width < runs.size(); run += 2 * width) {
      std::inplace_merge(start(run), start(run + width), start(run + (2 * width)),
                         [&](std::uint32_t a, std::uint32_t b) { return labels[a] < labels[b]; });
    }
  }
}

// `known` is the order of the first labels, and `rest` that of the others. They are put into it by
// galloping, which reads few of its labels when they are few.
void MergeOrders(LabelList labels, std::span<const std::uint32_t> known,
                 std::span<const std::uint32_t> rest, std::uint32_t* out) {
  for (const std::uint32_t number : rest) {
    const auto is_before = [&](std::uint32_t other) { return labels[other] < labels[number]; };
    std::size_t reach = 1;
    while (reach < known.size() && is_before(known[reach])) reach *= 2;
    const auto range = known.first(std::min(reach, known.size())).subspan(reach / 2);
    const std::size_t before =
        (reach / 2) + (std::ranges::partition_point(range, is_before) - range.begin());
    out = std::ranges::copy(known.first(before), out).out;
    *out++ = number;
    known = known.subspan(before);
  }
  std::ranges::copy(known, out);
}

bool StartsWith(LabelList labels, LabelList start) {
  if (start.size() == 0 || start.size() > labels.size()) return false;
  return std::ranges::equal(labels.offsets.first(start.offsets.size()), start.offsets) &&
         std::memcmp(labels.text, start.text, start.offsets.back()) == 0;
}

}  // namespace

// It reads the deltas twice, one at a time: to lay the image out, and to fill it.
class ImageBuilder {
 public:
  Status Measure(const pb::ColumnDelta& column) {
    Entry& entry = entries_[column.id()];
    if (column.labels().lengths_size() > 0 && column.first() != entry.ranks.count) {
      return Fail(code::kCorrupt,
                  std::format("a dictionary file continues column {} at label {}, not {}",
                              column.id(), column.first(), entry.ranks.count));
    }
    entry.id = column.id();
    entry.text.count += column.labels().text().size();
    entry.ranks.count += column.labels().lengths().size();
    entry.order.count += column.labels().lengths().size() - CountGone(column.labels());
    entry.values.count += column.values().size();
    return {};
  }

  // Gives the image's size.
  std::size_t LayOut() {
    std::size_t size = sizeof(Header) + (entries_.size() * sizeof(Entry));
    const auto place = [&](std::uint64_t count, std::size_t item_bytes) {
      return Section{std::exchange(size, size + (((count * item_bytes) + 7) / 8 * 8)), count};
    };
    for (Entry& entry : std::views::values(entries_)) {
      const std::uint64_t labels = entry.ranks.count;
      const std::uint64_t live = entry.order.count;
      if (live != labels) entry.values.count += live;
      entry.text = place(entry.text.count, 1);
      entry.offsets = place(labels + 1, sizeof(std::uint32_t));
      entry.order = place(live, sizeof(std::uint32_t));
      entry.ranks = place(labels, sizeof(std::uint32_t));
      entry.slots = place(SlotsFor(live), sizeof(LabelSlot));
      entry.values = place(entry.values.count, sizeof(std::int64_t));
      entry.values.count = 0;  // Fill counts them again.
    }
    return SealedImage::BytesFor(size);
  }

  void Begin(std::span<char> image) { image_ = image; }

  Status Fill(const pb::ColumnDelta& column) {
    Entry& entry = entries_.at(column.id());
    if (column.labels().lengths_size() > 0) {
      const auto offsets = At<std::uint32_t>(entry.offsets).subspan(column.first());
      std::ranges::copy(column.labels().text(), At<char>(entry.text).data() + offsets[0]);
      std::inclusive_scan(column.labels().lengths().begin(), column.labels().lengths().end(),
                          offsets.begin() + 1, std::plus(), offsets[0]);
    }
    std::ranges::copy(column.values(), At<std::int64_t>(entry.values).data() + entry.values.count);
    entry.values.count += column.values().size();
    return {};
  }

  void Finish(const Dictionary& earlier) {
    const Header header{.columns = entries_.size()};
    std::memcpy(image_.data(), &header, sizeof header);
    for (char* next = image_.data() + sizeof header; auto& [id, entry] : entries_) {
      Index(entry, earlier.column(ColumnId{id}));
      std::memcpy(next, &entry, sizeof entry);
      next += sizeof entry;
    }
    SealedImage::Seal(image_);
  }

  [[nodiscard]] Status Check(std::span<const Bytes> files) const {
    const Dictionary sealed = SC_TRY(Dictionary::Open({.view = {image_.data(), image_.size()}}));
    for (const auto& [id, entry] : entries_) {
      if (sealed.column(ColumnId{id}).entry_ != entry) {
        return Fail(code::kCorrupt, "a dictionary's directory changed while it was made");
      }
    }
    return Audit(sealed, files);
  }

 private:
  template <class T>
  [[nodiscard]] std::span<T> At(Section section) const {
    return {reinterpret_cast<T*>(image_.data() + section.offset), section.count};
  }

  // What an earlier image has worked out already.
  struct Known {
    LabelList labels;
    std::span<const std::uint32_t> order;
    std::span<const LabelSlot> slots;
  };

  static Known KnownOf(const ColumnDictionary& earlier, LabelList labels) {
    if (earlier.image_ == nullptr) return {};
    const auto at = [&]<class T>(Section section, T /*item*/) {
      return std::span(reinterpret_cast<const T*>(earlier.image_->unchecked() + section.offset),
                       section.count);
    };
    const Entry& entry = earlier.entry_;
    const Known known{.labels = {.text = at(entry.text, char{}).data(),
                                 .offsets = at(entry.offsets, std::uint32_t{})},
                      .order = at(entry.order, std::uint32_t{}),
                      .slots = at(entry.slots, LabelSlot{})};
    return StartsWith(labels, known.labels) ? known : Known();
  }

  void Index(Entry& entry, const ColumnDictionary& earlier) const {
    const LabelList labels{.text = At<char>(entry.text).data(),
                           .offsets = At<std::uint32_t>(entry.offsets)};
    const auto live_from = [&](std::uint32_t first, std::size_t most) {
      return std::views::iota(first, static_cast<std::uint32_t>(labels.size())) |
             std::views::filter([&](auto number) { return labels[number] != kGoneLabel; }) |
             std::views::take(most);
    };
    const Known known = KnownOf(earlier, labels);
    IndexLabels(labels, known.labels.size(), known.slots, At<LabelSlot>(entry.slots));
    const auto order = At<std::uint32_t>(entry.order);
    const auto ranks = At<std::uint32_t>(entry.ranks);
    // It is free until the order is known.
    const auto rest = ranks.first(order.size() - known.order.size());
    std::ranges::copy(live_from(known.labels.size(), rest.size()), rest.begin());
    SortNumbers(labels, rest);
    MergeOrders(labels, known.order, rest, order.data());
    std::ranges::fill(rest, 0);
    for (std::uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
    if (order.size() != ranks.size()) {
      entry.values.count = order.size();
      std::ranges::copy(live_from(0, order.size()), At<std::int64_t>(entry.values).begin());
      return;
    }
    const auto values = At<std::int64_t>(entry.values);
    std::ranges::sort(values);
    entry.values.count -= std::ranges::unique(values).size();
  }

  std::map<std::uint32_t, Entry> entries_;
  std::span<char> image_;
};

Status WriteImage(std::span<const Bytes> files, const Dictionary& earlier,
                  const std::function<Result<std::span<char>>(std::size_t bytes)>& make_room) {
  ImageBuilder builder;
  const auto read_all = [&](Status (ImageBuilder::*take)(const pb::ColumnDelta&)) -> Status {
    for (const Bytes& file : files) {
      const pb::DictionaryDelta delta = SC_TRY(DecodeDelta(file.view));
      for (const pb::ColumnDelta& column : delta.columns()) SC_TRY((builder.*take)(column));
    }
    return {};
  };
  SC_TRY(read_all(&ImageBuilder::Measure));
  builder.Begin(SC_TRY(make_room(builder.LayOut())));
  SC_TRY(read_all(&ImageBuilder::Fill));
  builder.Finish(earlier);
  return builder.Check(files);
}

}  // namespace shellcube::schema
