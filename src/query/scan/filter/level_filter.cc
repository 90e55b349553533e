#include "query/scan/filter/level_filter.h"

#include <algorithm>
#include <bit>

#include "fragment/fetch_queue.h"
#include "query/scan/read_ahead.h"
#include "query/scan/scratch.h"

namespace shellcube::query::scan {

using fragment::CodeRange;
using fragment::TestBit;
using fragment::WordsFor;

namespace {

// What it takes to find rows. Reading a plane is bound by memory.
constexpr double kPlaneNsARow = 0.012;
constexpr double kBoundsAPlane = 20;    // Comparing as many takes as long as fetching it.
constexpr double kSpreadingPlanes = 3;  // From the stored codes to the rows.
constexpr double kListedRowNs = 1;
constexpr double kListNs = 50;

constexpr std::size_t kFirstListBytes = 512;  // The processor foresees the rest.

// Each bound costs one step a plane. Decoding costs as much as 20 bounds, or 60 for long codes.
std::size_t DecodingBounds(std::uint32_t bits) { return bits <= 8 ? 20 : 60; }

void ClearBits(CodeRange range, Word* bits) {
  for (std::size_t w = range.low / 64; w <= range.high / 64; ++w) {
    const Word from_low = w == range.low / 64 ? ~Word{0} << (range.low % 64) : ~Word{0};
    const Word to_high = w == range.high / 64 ? ~Word{0} >> (63 - range.high % 64) : ~Word{0};
    bits[w] &= ~(from_low & to_high);
  }
}

}  // namespace

WorkVector<Word> MarkLabels(const fragment::PackedInts& packed, const ValueFilter& labels) {
  WorkVector<Word> members(WordsFor(packed.count) + 2);
  constexpr std::size_t kStep = 2048;
  for (std::size_t first = 0; first < packed.count; first += kStep) {
    const ScratchFrame frame;
    const std::size_t count = std::min(kStep, packed.count - first);
    auto* values = Take<std::int64_t>(count);
    packed.Unpack(first, count, values);
    Word* matches = &members[first / 64];
    labels.Mark({values, count}, matches);
    if (const Value null = packed.packing.null_value) {
      std::array<Word, kStep / 64> nulls{};
      MarkWithin(values, count, {.low = *null, .high = *null}, nulls.data());
      for (std::size_t w = 0; w < WordsFor(count); ++w) {
        matches[w] = labels.has_null() ? matches[w] | nulls[w] : matches[w] & ~nulls[w];
      }
    }
  }
  return members;
}

LevelFilter::LevelFilter(RunColumn& column, const ValueFilter& labels)
    : column_(column), level_(column.level.value()) {
  FindCodes(labels);
  FindRanges();
}

bool LevelFilter::Absorb(const LevelFilter& other) {
  if (other.level_.dimension != level_.dimension || other.level_.finer_bits < level_.finer_bits) {
    return false;
  }
  for (const CodeRange gap : other.Gaps()) {
    ClearBits(level_.Prefixes(other.level_.Whole(gap)), codes_.data());
  }
  FindRanges();
  return true;
}

void LevelFilter::JudgeFragments(std::size_t fragments) {
  verdicts_.resize(fragments);
  for (std::size_t fragment = 0; fragment < verdicts_.size(); ++fragment) {
    const CodeRange zone = level_.ZoneOf(fragment);
    const auto range = std::ranges::lower_bound(ranges_, zone.low, {}, &CodeRange::high);
    if (range == ranges_.end() || range->low > zone.high) {
      verdicts_[fragment] = Verdict::kNone;
    } else {
      const bool covers = range->low <= zone.low && zone.high <= range->high;
      verdicts_[fragment] = covers ? Verdict::kAll : Verdict::kSome;
    }
  }
}

std::size_t LevelFilter::bounds() const {
  std::size_t bounds = 0;
  for (const CodeRange range : ranges_) bounds += range.low == range.high ? 1 : 2;
  return bounds;
}

bool LevelFilter::ComparesRanges() const {
  const std::size_t most = DecodingBounds(level_.planes.bits);
  return ranges_.size() <= most && bounds() <= most;  // Each block asks, so many aren't counted.
}

bool LevelFilter::PassesOmitted() const {
  return level_.storage == pb::RunDimension::UNCOMMON_ROWS &&
         TestBit(codes_.data(), level_.common_code);
}

std::vector<CodeRange> LevelFilter::Gaps() const {
  std::vector<CodeRange> gaps;
  std::uint32_t next = 0;
  for (const CodeRange range : ranges_) {
    if (next < range.low) gaps.push_back({.low = next, .high = range.low - 1});
    next = range.high + 1;
  }
  const std::uint32_t end = 1U << level_.planes.bits;
  if (next < end) gaps.push_back({.low = next, .high = end - 1});
  return gaps;
}

// How much longer the planes would take than lists that had no rows.
double LevelFilter::PlanesNs(std::size_t rows, std::span<const std::uint32_t> scanned) const {
  std::size_t undecided = 0;
  for (std::size_t fragment = 0; fragment < scanned.size(); ++fragment) {
    undecided += verdicts_[fragment] == Verdict::kSome ? scanned[fragment] : 0;
  }
  const auto steps = static_cast<double>(std::min(bounds(), DecodingBounds(level_.planes.bits)));
  const double stored =
      64.0 * static_cast<double>(level_.planes.stride) / static_cast<double>(rows);
  const double planes = (std::max(1.0, steps / kBoundsAPlane) * level_.planes.bits * stored) +
                        (level_.storage == pb::RunDimension::EVERY_ROW ? 0 : kSpreadingPlanes);
  return (kPlaneNsARow * ((planes * static_cast<double>(undecided)) - static_cast<double>(rows))) -
         (kListNs * static_cast<double>(ranges_.size()));
}

bool LevelFilter::TryLists(const Source& source, std::span<const std::uint32_t> scanned) {
  const fragment::Run& run = *source.part->run;
  const double affordable_ns = PlanesNs(run.rows(), scanned);
  if (affordable_ns <= 0) return false;

  const std::size_t codes = std::size_t{1} << level_.planes.bits;
  const std::size_t passing = fragment::CountBits(codes_.data(), codes_.size());
  lists_failures_ =
      level_.storage == pb::RunDimension::UNCOMMON_ROWS ? PassesOmitted() : 2 * passing > codes;
  // Until there are lists, the share of the codes is the only guide to that of the rows.
  if (4 * (lists_failures_ ? codes - passing : passing) > codes) return false;
  const auto lists = run.Lists(level_.dimension, static_cast<std::size_t>(affordable_ns));
  if (!lists) return false;

  std::vector<std::span<const std::uint32_t>> found;
  std::size_t rows = 0;
  for (const CodeRange range : lists_failures_ ? Gaps() : ranges_) {
    rows += found.emplace_back(lists->Of(level_.Whole(range))).size();
  }
  if (kListedRowNs * static_cast<double>(rows) > affordable_ns) return false;
  for (const auto some : found) {
    fragment::FetchNow(some.data(), std::min(some.size_bytes(), kFirstListBytes));
  }
  listed_.resize(WordsFor(run.rows()));
  for (const auto some : found) SetBits(some.data(), some.size(), listed_.data());
  source.stats.bytes_read += sizeof(std::uint32_t) * rows;
  return true;
}

void LevelFilter::Confine(Source& source) const {
  if (ranges_.empty()) return;
  const CodeRange whole = level_.Whole({.low = ranges_.front().low, .high = ranges_.back().high});
  for (auto& [id, column] : source.columns) {
    if (column.level && column.level->dimension == level_.dimension) {
      column.chosen_codes = column.level->Prefixes(whole);
    }
  }
}

void LevelFilter::FindCodes(const ValueFilter& labels) {
  const WorkVector<Word> members = MarkLabels(level_.labels, labels);
  const std::size_t codes = std::size_t{1} << level_.planes.bits;
  codes_.resize(std::max<std::size_t>(WordsFor(codes) + 1, fragment::kLeastSetWords));
  fragment::Spread(members.data(), 0, false, level_.starts.words, WordsFor(codes), codes_.data());
  if (codes < 64) codes_[0] &= (Word{1} << codes) - 1;
}

void LevelFilter::FindRanges() {
  ranges_.clear();
  Word before = 0;
  for (std::size_t w = 0; w < codes_.size(); ++w) {
    for (Word edges = codes_[w] ^ (codes_[w] << 1 | before); edges != 0; edges &= edges - 1) {
      const std::uint32_t code = 64 * w + std::countr_zero(edges);
      if (TestBit(codes_.data(), code)) {
        ranges_.push_back({.low = code});
      } else {
        ranges_.back().high = code - 1;
      }
    }
    before = codes_[w] >> 63;
  }
}

void LevelFilter::Match(const Block& block, std::size_t first_word, std::size_t words,
                        Word* mask) const {
  const fragment::Planes planes = level_.planes.From(first_word);
  std::fill_n(mask + words, fragment::kMatchWords, 0);
  if (ComparesRanges()) {
    MatchRanges(planes, words, ranges_, mask);
  } else {
    MatchSet(planes, words, codes_.data(), mask);
  }
  block.source.stats.bytes_read += 8 * words * planes.bits;
}

Status LevelFilter::Apply(const Block& block, Word* mask) const {
  const auto [least, most] = std::ranges::minmax(
      std::span(verdicts_).first(block.end_fragment).subspan(block.first_fragment));
  if (least == Verdict::kAll) return {};
  if (most == Verdict::kNone) {
    std::fill_n(mask, block.words, 0);
    return {};
  }
  if (!listed_.empty()) {
    fragment::Intersect(mask, &listed_[block.first_word], lists_failures_, block.words, mask);
    return {};
  }
  SC_TRY(block.source.Load(column_));
  ReadAhead(block, level_);
  if (level_.storage == pb::RunDimension::EVERY_ROW) {
    Match(block, block.first_word, block.words, mask);
    return {};
  }

  const ScratchFrame frame;
  const Window window = Window::Of(level_.stored, block);
  Word* matches = Take<Word>(window.words);
  std::fill_n(matches, window.words, ~Word{0});
  Match(block, window.first_word, window.words, matches);
  const Word* stored = level_.stored.words + block.first_word;
  block.source.stats.bytes_read += 8 * block.words;
  Word* rows = Take<Word>(block.words);
  if (level_.storage == pb::RunDimension::EVERY_SEGMENT) {
    SpreadSegments(matches, window, stored, block.words, rows);
  } else {
    fragment::Deposit(matches, window.skip, stored, block.words, rows);
  }
  // The rows that fail are then the stored ones that don't match.
  const bool others_pass = PassesOmitted();
  if (others_pass) fragment::Intersect(stored, rows, true, block.words, rows);
  fragment::Intersect(mask, rows, others_pass, block.words, mask);
  return {};
}

}  // namespace shellcube::query::scan
