#include "query/scan/accumulate/lane_kernels.h"

#include <array>
#include <numeric>

#include "fragment/fetch_queue.h"
#include "query/scan/kernels.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/accumulate/lane_kernels.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::LoadWidened;

// What so many rows add stays in the first-level cache.
constexpr std::size_t kStepRows = 512;
// Padded, so that the lanes of a row don't share a cache set.
using LaneRoom = std::array<std::uint64_t, kStepRows + 72>;
using LaneRows = const std::uint64_t*;

// The same cells twice. With one pointer, the compiler spends an instruction on each address.
struct Cells {
  explicit Cells(std::uint64_t* cells) : read(cells), written(cells) { asm("" : "+r"(written)); }

  const std::uint64_t* read;
  std::uint64_t* written;
};

bool IsBareValues(const LaneTerm& term) {
  return term.elements == nullptr && term.shift == 0 && term.constant == 0;
}

// Adds the term to `out`, or if there is a `start`, to that in its place.
HWY_INLINE void PutTerm(const LaneTerm& term, std::size_t first, std::size_t rows,
                        std::optional<std::uint64_t> start, std::uint64_t* HWY_RESTRICT out) {
  const Lanes<std::uint64_t> d;
  const auto constant = hn::Set(d, term.constant);
  const auto shift = hn::Set(d, term.shift.value_or(0));
  const auto element = [d, first, all = term.elements](std::size_t row)
                           HWY_ATTR { return LoadWidened(d, all + first + row); };
  const auto value = [d, first, all = term.values](std::size_t row) HWY_ATTR {
    return hn::LoadU(d, reinterpret_cast<const std::uint64_t*>(all) + first + row);
  };
  const auto moved = [&](auto some) HWY_ATTR { return hn::Add(hn::Shl(some, shift), constant); };
  const auto each_vector = [&](auto sum_at) HWY_ATTR {
    fragment::Trickle trickle;
    for (std::size_t row = 0; row < rows; row += 32) {
      trickle.Fetch();
#pragma GCC unroll 16
      for (std::size_t i = 0; i < 32; i += hn::MaxLanes(d)) {
        hn::Store(sum_at(row + i), d, out + row + i);
      }
    }
  };
  const auto put = [&](auto added) HWY_ATTR {
    if (start == 0) return each_vector(added);
    const auto before = hn::Set(d, start.value_or(0));
    if (start) return each_vector([&](auto row) HWY_ATTR { return hn::Add(added(row), before); });
    each_vector([&](auto row) HWY_ATTR { return hn::Add(added(row), hn::Load(d, out + row)); });
  };
  const auto put_present = [&](auto added) HWY_ATTR {
    put([&](std::size_t row)
            HWY_ATTR { return hn::IfThenZeroElse(hn::Eq(element(row), hn::Zero(d)), added(row)); });
  };
  const auto moved_value = [&](std::size_t row) HWY_ATTR { return moved(value(row)); };
  if (term.elements == nullptr) return put(moved_value);
  if (!term.shift) return put_present([&](std::size_t) HWY_ATTR { return constant; });
  if (term.values != nullptr) return put_present(moved_value);
  put_present([&](std::size_t row) HWY_ATTR { return moved(element(row)); });
}

// Writes where each row's cell begins.
template <std::size_t kLanes>
HWY_INLINE void FindCells(const std::uint32_t* ids, std::size_t rows, std::size_t groups,
                          std::uint32_t* HWY_RESTRICT out) {
  const Lanes<std::uint32_t> d;
  constexpr int kShift = std::countr_zero(kLanes);
  const auto turn = hn::ShiftLeft<kShift>(hn::And(hn::Iota(d, 0), hn::Set(d, kCellCopies - 1)));
  const auto copies = hn::Set(d, kLanes * (CellsFor(kCopiedGroups) - kCopiedGroups));
  const auto each_vector = [&](auto cell_of) HWY_ATTR {
    for (std::size_t row = 0; row < rows; row += 32) {
      for (std::size_t i = 0; i < 32; i += hn::MaxLanes(d)) {
        hn::Store(cell_of(hn::LoadU(d, ids + row + i)), d, out + row + i);
      }
    }
  };
  const auto copied = [&](auto id) HWY_ATTR {
    return hn::Or(hn::ShiftLeft<std::countr_zero(kCellCopies) + kShift>(id), turn);
  };
  if (groups <= kCopiedGroups) return each_vector(copied);
  each_vector([&](auto id) HWY_ATTR {
    return hn::IfThenElse(hn::Lt(id, hn::Set(d, kCopiedGroups)), copied(id),
                          hn::Add(hn::ShiftLeft<kShift>(id), copies));
  });
}

// Adds as many lanes as a vector has, from `lane` on, of this row and the next.
template <class D>
HWY_INLINE void AddTwoRows(D d, const LaneRows* lanes, std::size_t lane, std::size_t row,
                           const std::uint32_t* at, Cells cells) {
  const hn::FixedTag<std::uint64_t, 2> two;
  const auto every_other = [&](std::size_t first) HWY_ATTR {
    if constexpr (hn::MaxLanes(D()) == 2) {
      return hn::LoadU(d, lanes[first] + row);
    } else {
      return hn::Combine(d, hn::LoadU(two, lanes[first + 2] + row),
                         hn::LoadU(two, lanes[first] + row));
    }
  };
  const auto add = [&](auto more, std::size_t cell) HWY_ATTR {
    hn::StoreU(hn::Add(more, hn::LoadU(d, cells.read + cell)), d, cells.written + cell);
  };
  const auto even = every_other(lane);
  const auto odd = every_other(lane + 1);
  add(hn::InterleaveLower(d, even, odd), at[row] + lane);
  add(hn::InterleaveUpper(d, even, odd), at[row + 1] + lane);
}

template <std::size_t kLanes>
HWY_NOINLINE void Scatter(const std::array<LaneRows, kLanes>& all, const std::uint32_t* ids,
                          std::size_t rows, std::size_t groups, std::uint64_t* cells) {
  const std::array lanes = all;
  HWY_ALIGN std::array<std::uint32_t, kStepRows> at;  // NOLINT(*-member-init)
  FindCells<kLanes>(ids, rows, groups, at.data());
  const hn::CappedTag<std::uint64_t, kLanes> d;
  const Cells both(cells);
  std::size_t row = 0;
  for (fragment::Trickle trickle; row + 16 <= rows; row += 16) {
    trickle.Fetch<2>();
    if constexpr (kLanes == 1) {
#pragma GCC unroll 16
      for (std::size_t i = 0; i < 16; ++i) cells[at[row + i]] += lanes[0][row + i];
    } else {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < 16; i += 2) {
        for (std::size_t lane = 0; lane < kLanes; lane += hn::MaxLanes(d)) {
          AddTwoRows(d, lanes.data(), lane, row + i, at.data(), both);
        }
      }
    }
  }
  for (; row < rows; ++row) {
    for (std::size_t lane = 0; lane < kLanes; ++lane) cells[at[row] + lane] += lanes[lane][row];
  }
}

template <std::size_t kLanes>
HWY_NOINLINE void AddToLanesOf(std::span<const LaneTerm> terms, const std::uint32_t* ids,
                               std::size_t rows, std::size_t groups, std::uint64_t* cells) {
  const auto varies = [](const LaneTerm& term) { return term.elements || term.shift; };
  std::array<std::optional<std::uint64_t>, kLanes> constants;
  constants.fill(0);
  std::array<int, kLanes> varying{};
  for (const LaneTerm& term : terms) {
    varying[term.lane % kLanes] += varies(term) ? 1 : 0;
    *constants[term.lane % kLanes] += varies(term) ? 0 : term.constant;
  }
  HWY_ALIGN std::array<LaneRoom, kLanes> room;  // NOLINT(*-member-init)
  std::array<LaneRows, kLanes> lanes{};
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    lanes[lane] = room[lane].data();
    if (varying[lane] == 0)
      std::fill_n(room[lane].data(), std::min(rows, kStepRows), *constants[lane]);
  }
  for (std::size_t first = 0; first < rows; first += kStepRows) {
    const std::size_t some = std::min(kStepRows, rows - first);
    auto starts = constants;
    for (const LaneTerm& term : terms) {
      if (!varies(term)) continue;
      const std::size_t lane = term.lane % kLanes;
      if (varying[lane] == 1 && starts[lane] == 0 && IsBareValues(term)) {
        lanes[lane] = reinterpret_cast<LaneRows>(term.values + first);
      } else {
        PutTerm(term, first, some, std::exchange(starts[lane], {}), room[lane].data());
      }
    }
    if (ids != nullptr) {
      Scatter(lanes, ids + first, some, groups, cells);
      continue;
    }
    for (std::uint64_t* cell = cells; const LaneRows own : lanes) {
      *cell++ += std::accumulate(own, own + some, 0UL);
    }
  }
}

void AddToLanes(std::span<const LaneTerm> terms, const std::uint32_t* ids, std::size_t rows,
                std::size_t groups, std::size_t lanes, std::uint64_t* cells) {
  const auto add = lanes == 1 ? AddToLanesOf<1> : (lanes == 2 ? AddToLanesOf<2> : AddToLanesOf<4>);
  add(terms, ids, rows, groups, cells);
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {
HWY_EXPORT(AddToLanes);
}  // namespace

void AddToLanes(std::span<const LaneTerm> terms, const std::uint32_t* ids, std::size_t rows,
                std::size_t groups, std::size_t lanes, std::uint64_t* cells) {
  constexpr std::size_t kLeastComparedRows = 512;
  const bool only_counts = lanes == 1 && terms.size() == 1 && !terms[0].elements && !terms[0].shift;
  if (only_counts && ids == nullptr) {
    cells[0] += rows * terms[0].constant;
  } else if (only_counts && groups <= kMostCountedIds && rows >= kLeastComparedRows) {
    std::array<std::int64_t, kMostCountedIds> counts{};
    CountIds(ids, rows, std::span(counts).first(groups));
    for (std::size_t id = 0; id < groups; ++id) {
      cells[kCellCopies * id] += counts[id] * terms[0].constant;
    }
  } else {
    HWY_DYNAMIC_DISPATCH(AddToLanes)(terms, ids, rows, groups, lanes, cells);
  }
}

}  // namespace shellcube::query::scan
#endif
