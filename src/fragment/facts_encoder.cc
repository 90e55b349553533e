#include <algorithm>
#include <numeric>

#include "base/bytes.h"
#include "base/packing.h"
#include "fragment/chunk_format.h"
#include "fragment/decimals.h"
#include "fragment/facts.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"
#include "fragment/rank_code.h"
#include "fragment/recode.h"

namespace shellcube::fragment {
namespace {

using chunks::ForEachEqual;
using chunks::kChecksumBytes;
using chunks::kDecimals;
using chunks::kDoubles;
using chunks::kMagic;
using chunks::kMaxRows;
using chunks::kRanked;
using chunks::Shape;
using RowLists = std::span<const std::vector<std::uint32_t>>;

// Goes a column at a time through all the lists, so that each column comes from memory only once.
class Encoder {
 public:
  // More of the same rows' columns may be added.
  Encoder(const Facts& facts, RowLists lists, const CommonPaths* common = nullptr)
      : lists_(lists), common_(common) {
    std::size_t listed = 0;
    std::size_t longest = 0;
    for (const auto& rows : lists) {
      listed += rows.size();
      longest = std::max(longest, rows.size());
    }
    SC_CHECK(longest <= kMaxRows);
    places_.assign(facts.rows, listed);
    for (std::uint32_t next = 0; const auto& rows : lists) {
      for (const std::uint32_t row : rows) {
        SC_CHECK(places_[row] == listed);
        places_[row] = next++;
      }
    }
    placed_.resize(listed + kWriteAhead);
    uncommon_.resize(longest + kWriteAhead);
    bitmap_.resize(WordsFor(longest));

    Add(facts);
  }

  // Requires: over all the calls, entities come before dimensions, and those before measures.
  void Add(const Facts& facts) {
    shape_[0] += facts.entities.empty() ? 0 : 1;
    shape_[2] += facts.measures.size();
    if (!facts.entities.empty()) AddEntities(facts.entities);
    for (const DimensionFacts& dimension : facts.dimensions) {
      Scatter(dimension.members, places_.data(), placed_.data());
      const auto* shared = common_ != nullptr ? common_->Find(shape_[1]) : nullptr;
      if (shared == nullptr || !AddRanked(dimension, *shared)) AddListed(dimension);
      ++shape_[1];
    }
    for (const MeasureFacts& measure : facts.measures) AddMeasure(measure);
  }

  [[nodiscard]] std::string Chunk(std::size_t list) const {
    Packer body;
    body.Number(common_ != nullptr ? common_->checksum() : 0);
    body.Number(lists_[list].size());
    for (const std::size_t count : shape_) body.Number(count);
    for (const auto& [bytes, offsets] : columns_) {
      body.Text(std::string_view(bytes).substr(offsets[list], offsets[list + 1] - offsets[list]));
    }
    std::string chunk;
    chunk.reserve(kMagic.size() + body.size() + kChecksumBytes);
    chunk.append(kMagic).append(std::move(body).Finish());
    const std::uint64_t checksum = Checksum(chunk);
    chunk.append(reinterpret_cast<const char*>(&checksum), kChecksumBytes);
    return chunk;
  }

 private:
  struct EncodedColumn {
    std::string bytes;  // Of every list, end to end.
    std::vector<std::size_t> offsets = {0};
  };

  void AddColumn(const auto& put_rows) {
    EncodedColumn& column = columns_.emplace_back();
    Packer out;
    for (const std::span<const std::uint32_t> rows : lists_) {
      put_rows(rows, out);
      column.offsets.push_back(out.size());
    }
    column.bytes = std::move(out).Finish();
  }

  void PutPacked(const auto& values, Packer& out) {
    packed_.clear();
    const Packing packing = Pack(values, packed_);
    out.Number((packing.width * 2) + (packing.null_value ? 1 : 0));
    out.Signed(packing.base);
    if (packing.null_value) out.Signed(*packing.null_value);
    out.Text(packed_);
  }

  void AddEntities(std::span<const std::int64_t> entities) {
    AddColumn([&](std::span<const std::uint32_t> rows, Packer& out) {
      taken_.values.clear();
      for (const std::uint32_t row : rows) taken_.values.push_back(entities[row]);
      PutPacked(taken_.values, out);
    });
  }

  // Returns false, with nothing added, if these facts are so unlike the sample that listing their
  // members would take less.
  bool AddRanked(const DimensionFacts& dimension, const CommonPaths::Dimension& shared) {
    if (shared.levels != dimension.levels) return false;
    const std::vector<std::uint32_t> ranks = shared.ranks.Find(dimension.paths);
    if (!ChooseRankCode(dimension, ranks, shared.size())) return false;
    EncodedColumn& column = columns_.emplace_back();
    for (const std::uint32_t* next = placed_.data(); const auto& rows : lists_) {
      const std::span members(std::exchange(next, next + rows.size()), rows.size());
      const std::span ranked(uncommon_.data(), rows.size());
      LookUp(ranks.data(), members, ranked.data());
      column.bytes += static_cast<char>(kRanked + code_.form());
      code_.Write(ranked, column.bytes);
      Packer strays;
      ForEachEqual(ranked, shared.size(),
                   [&](std::size_t row) { PutPath(dimension.paths, members[row], strays); });
      column.bytes += std::move(strays).Finish();
      column.offsets.push_back(column.bytes.size());
    }
    return true;
  }

  bool ChooseRankCode(const DimensionFacts& dimension, std::span<const std::uint32_t> ranks,
                      std::uint32_t stray) {
    constexpr std::size_t kSampleRows = 512;
    // About what a label takes in a stray path, and a row whose member is listed and not common.
    constexpr std::size_t kLabelBits = 16;
    constexpr std::size_t kListedBits = 20;
    const std::uint32_t common = CommonNumber(dimension.members);
    std::vector<std::uint32_t> sample(std::min(kSampleRows, dimension.members.size()));
    std::size_t listed_bits = 0;
    for (std::size_t i = 0; i < sample.size(); ++i) {
      const std::uint32_t member = dimension.members[i * dimension.members.size() / sample.size()];
      sample[i] = ranks[member];
      listed_bits += member == common ? 2 : 2 + kListedBits;
    }
    const std::size_t labels = std::ranges::count(sample, stray) * dimension.levels.size();
    return code_.ChooseForm(sample) + (labels * kLabelBits) <= listed_bits;
  }

  static void PutPath(std::span<const Column> paths, std::uint32_t member, Packer& out) {
    std::uint64_t nulls = 0;
    for (std::size_t level = 0; level < paths.size(); ++level) {
      nulls |= std::uint64_t{paths[level].nulls[member]} << level;
    }
    out.Number(nulls);
    for (const Column& level : paths) {
      if (const Value label = level[member]) out.Signed(*label);
    }
  }

  // Most dimensions have one member, often NULL, in most rows. Those rows cost a bit each, and
  // only the others are renumbered and packed.
  void AddListed(const DimensionFacts& dimension) {
    const std::uint32_t common = CommonNumber(dimension.members);
    Renumberer renumberer(dimension);
    const std::uint32_t* next = placed_.data();
    AddColumn([&](std::span<const std::uint32_t> rows, Packer& out) {
      const std::span members(std::exchange(next, next + rows.size()), rows.size());
      MarkDifferent(members, common, bitmap_.data());
      const std::span uncommon(uncommon_.data(), Keep(members.data(), members.size(),
                                                      bitmap_.data(), false, uncommon_.data()));
      renumberer.Renumber(uncommon, used_);
      if (uncommon.size() < members.size()) used_.push_back(common);

      out.Number(dimension.levels.size());
      for (const ColumnId level : dimension.levels) out.Number(std::to_underlying(level));
      out.Number(used_.size());
      for (const Column& level : dimension.paths) {
        TakeRows(level, used_, taken_);
        PutPacked(taken_, out);
      }
      out.Text({reinterpret_cast<const char*>(bitmap_.data()), BitmapBytes(rows.size())});
      PutPacked(uncommon, out);
    });
  }

  void AddMeasure(const MeasureFacts& measure) {
    std::span<const std::int64_t> values = measure.column.values;
    std::vector<std::int64_t> integers(measure.is_double ? values.size() : 0);
    const auto decimals = measure.is_double ? ToDecimals(values, integers) : std::nullopt;
    if (decimals) values = integers;
    const std::uint8_t* nulls = measure.column.nulls.data();
    AddColumn([&](std::span<const std::uint32_t> rows, Packer& out) {
      out.Number(std::to_underlying(measure.id));
      out.Number(decimals ? kDecimals + *decimals : (measure.is_double ? kDoubles : 0));
      taken_.values.resize(rows.size());
      std::int64_t* present = taken_.values.data();
      std::size_t count = 0;
      for (std::size_t i = 0; i < rows.size(); ++i) {
        present[count] = values[rows[i]];
        count += 1 - (uncommon_[i] = nulls[rows[i]]);
      }
      MarkDifferent({uncommon_.data(), rows.size()}, 1, bitmap_.data());
      out.Text({reinterpret_cast<const char*>(bitmap_.data()),
                count < rows.size() ? BitmapBytes(rows.size()) : 0});
      PutPacked(std::span<const std::int64_t>(present, count), out);
    });
  }

  const RowLists lists_;
  const CommonPaths* const common_;
  Shape shape_{};
  std::vector<std::uint32_t> places_;  // Of each row among all the lists' rows, or just past them.
  std::vector<EncodedColumn> columns_;

  std::vector<std::uint32_t> placed_;
  std::vector<std::uint32_t> uncommon_;
  std::vector<std::uint32_t> used_;
  std::vector<Word> bitmap_;
  Column taken_;
  std::string packed_;
  RankCode code_;
};

}  // namespace

std::vector<std::string> EncodeEach(const Facts& facts, RowLists row_lists) {
  return EncodeEach(facts, row_lists, nullptr);
}

std::vector<std::string> EncodeEach(const Facts& facts, RowLists row_lists,
                                    const CommonPaths* common) {
  const Encoder encoder(facts, row_lists, common);
  std::vector<std::string> chunks;
  while (chunks.size() < row_lists.size()) chunks.push_back(encoder.Chunk(chunks.size()));
  return chunks;
}

std::string Encode(const Facts& facts) {
  std::vector<std::uint32_t> rows(facts.rows);
  std::ranges::iota(rows, 0U);
  return Encoder(facts, {&rows, 1}).Chunk(0);
}

Status RecodeEach(std::span<const std::string_view> parts, RowLists row_lists,
                  const CommonPaths* common,
                  const std::function<Status(std::size_t, std::string_view)>& sink) {
  Encoder encoder({.rows = SC_TRY(DecodeEntities(parts)).rows}, row_lists, common);
  SC_TRY(chunks::ForEachColumn(parts, std::bind_front(&Encoder::Add, &encoder)));
  for (std::size_t list = 0; list < row_lists.size(); ++list)
    SC_TRY(sink(list, encoder.Chunk(list)));
  return {};
}

}  // namespace shellcube::fragment
