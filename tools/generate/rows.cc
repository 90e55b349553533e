#include "generate/rows.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

namespace shellcube::generate {
namespace {

constexpr std::uint64_t kVisitsPerParticipant = 30;
constexpr double kNewcomerShare = 0.02;
constexpr double kLateShare = 0.15;

// What a row's draws are made from.
struct Keys {
  std::vector<std::uint64_t> visit;
  std::vector<std::uint64_t> participant;
};

std::uint64_t VisitKey(const Batch& batch, std::uint64_t row_number) {
  return Draw(Draw(Mix(batch.seed), batch.night), row_number);
}

// One to one on 40 bits, so that ids are distinct, sparse and in no order.
std::int64_t SparseId(std::uint64_t participant, std::uint64_t seed) {
  constexpr std::uint64_t kMask = (std::uint64_t{1} << 40) - 1;
  std::uint64_t id = ((participant + Mix(seed)) * 0x9e3779b97f4a7c15) & kMask;
  id = ((id ^ (id >> 19)) * 0xbf58476d1ce4e5b9) & kMask;
  return static_cast<std::int64_t>(1'000'000'000'000 + (id ^ (id >> 21)));
}

// Most of a night's visits are from that day. The rest are up to a year late.
std::int32_t NightlyDay(std::int32_t night, std::uint64_t draw) {
  const double late = Fraction(draw) / kLateShare;
  const auto delay = late < 1 ? static_cast<std::int32_t>(std::pow(365, late * late)) : 0;
  return kHistoryDays - 1 + night - delay;
}

std::vector<std::int32_t> DrawLeaves(const Shape& shape, const Dimension& dimension,
                                     const Batch& batch, const Keys& keys, const Rows& rows) {
  const std::uint64_t stream = StreamNamed(dimension.name);
  const std::vector<std::uint64_t>& own = dimension.per_participant ? keys.participant : keys.visit;
  std::vector<std::int32_t> leaves(own.size());
  if (dimension.is_calendar && batch.night > 0) {
    std::ranges::transform(own, leaves.begin(), [&](std::uint64_t key) {
      return NightlyDay(batch.night, Mix(key ^ stream));
    });
    return leaves;
  }

  const std::uint64_t leader_stream =
      dimension.leader ? StreamNamed(shape.dimensions[*dimension.leader].name) : 0;
  const std::int32_t* led = dimension.leader ? rows.leaves[*dimension.leader].data() : nullptr;
  const auto follow_below = static_cast<std::uint32_t>(dimension.follow_share * 0x1p16);
  for (std::size_t row = 0; row < own.size(); ++row) {
    std::uint64_t draw = Mix(own[row] ^ stream);
    const bool follows = (draw & 0xffff) < follow_below;
    if (follows && led == nullptr) draw = Mix(keys.participant[row] ^ ~stream);
    // A follower is present along with its leader, as far as their shares of NULLs allow.
    const bool led_here = follows && led != nullptr;
    if (Fraction(led_here ? Mix(own[row] ^ leader_stream) : draw) < dimension.null_share) {
      leaves[row] = kAbsent;
      continue;
    }
    if (led_here && led[row] != kAbsent) {
      // Each of the leader's members has a few usual companions, each half as likely as the last.
      const int companion = std::countr_zero((draw >> 16) | 0x80);
      draw = Draw(stream + batch.seed, led[row] * 8 + companion);
    }
    leaves[row] = static_cast<std::int32_t>(dimension.leaves.Pick(Mix(draw)));
  }
  return leaves;
}

// Close to a standard normal: the sum of four uniform draws.
double Bell(std::uint64_t draw) {
  const auto sum =
      (draw & 0xffff) + ((draw >> 16) & 0xffff) + ((draw >> 32) & 0xffff) + (draw >> 48);
  return (static_cast<double>(sum) * 0x1p-16 - 2) * 1.732;
}

std::vector<double> DrawMeasure(const Measure& measure, const Keys& keys, const Rows& rows) {
  const std::uint64_t stream = StreamNamed(measure.column);
  std::vector<double> values(rows.Size(), std::numeric_limits<double>::quiet_NaN());
  for (std::size_t row = 0; row < values.size(); ++row) {
    const std::uint64_t draw = Mix(keys.visit[row] ^ stream);
    if (Fraction(draw) < measure.null_share) continue;
    const double shift = Bell(Draw(stream, rows.leaves[measure.leader][row] + 1));
    const double value =
        measure.median * std::exp(measure.spread * (0.4 * shift + 0.9 * Bell(Mix(draw))));
    const double steps = measure.steps_per_unit;
    values[row] =
        steps == 0 ? value * (1 + Fraction(draw) * 1e-4) : std::round(value * steps) / steps;
  }
  return values;
}

}  // namespace

std::uint64_t ParticipantOf(const Batch& batch, std::uint64_t row_number) {
  const std::uint64_t enrolled = batch.history_rows / kVisitsPerParticipant + 1;
  const std::uint64_t key = VisitKey(batch, row_number);
  if (batch.night > 0 && Fraction(Draw(key, 2)) < kNewcomerShare) {
    const std::uint64_t newcomers = enrolled / 100 + 1;
    return enrolled + (batch.night - 1) * newcomers + Draw(key, 3) % newcomers;
  }
  // A product of two uniform draws gives participants exponentially distributed visit rates.
  return static_cast<std::uint64_t>(Fraction(Draw(key, 0)) * Fraction(Draw(key, 1)) *
                                    static_cast<double>(enrolled));
}

Rows MakeRows(const Shape& shape, const Batch& batch, std::span<const std::uint64_t> row_numbers) {
  Rows rows{.shape = &shape};
  Keys keys;
  for (const std::uint64_t row_number : row_numbers) {
    const std::int64_t id = SparseId(ParticipantOf(batch, row_number), batch.seed);
    rows.participant_ids.push_back(id);
    keys.participant.push_back(Draw(batch.seed, id));
    keys.visit.push_back(VisitKey(batch, row_number));
  }
  for (const Dimension& dimension : shape.dimensions) {
    rows.leaves.push_back(DrawLeaves(shape, dimension, batch, keys, rows));
  }
  for (const Measure& measure : shape.measures) {
    rows.measures.push_back(DrawMeasure(measure, keys, rows));
  }
  return rows;
}

}  // namespace shellcube::generate
