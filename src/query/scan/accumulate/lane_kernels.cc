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
using LaneRows = std::array<std::uint64_t, kStepRows>;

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
HWY_INLINE void FindCells(const std::uint32_t* ids, std::size_t rows,
                          std::uint32_t* HWY_RESTRICT out) {
  const Lanes<std::uint32_t> d;
  const auto turn = hn::And(hn::Iota(d, 0), hn::Set(d, kCellCopies - 1));
  const auto copies = hn::Set(d, CellsFor(kCopiedGroups) - kCopiedGroups);
#pragma GCC unroll 4
  for (std::size_t row = 0; row < rows; row += hn::Lanes(d)) {
    const auto id = hn::LoadU(d, ids + row);
    const auto copied = hn::Or(hn::ShiftLeft<std::countr_zero(kCellCopies)>(id), turn);
    hn::Store(hn::ShiftLeft<std::countr_zero(kLanes)>(hn::Min(copied, hn::Add(id, copies))), d,
              out + row);
  }
}

template <class D>
HWY_INLINE void AddTo(D d, hn::Vec<D> more, std::uint64_t* cell) {
  hn::StoreU(hn::Add(more, hn::LoadU(d, cell)), d, cell);
}

// Adds two lanes of as many rows as a vector has.
template <class D>
  requires(hn::MaxLanes(D()) == 2)
HWY_INLINE void AddTransposed(D d, const LaneRows* lanes, std::size_t row, const std::uint32_t* at,
                              std::uint64_t* cells) {
  const auto a = hn::Load(d, &lanes[0][row]);
  const auto b = hn::Load(d, &lanes[1][row]);
  AddTo(d, hn::InterleaveLower(d, a, b), cells + at[row]);
  AddTo(d, hn::InterleaveUpper(d, a, b), cells + at[row + 1]);
}

// The same for four.
template <class D>
  requires(hn::MaxLanes(D()) == 4)
HWY_INLINE void AddTransposed(D d, const LaneRows* lanes, std::size_t row, const std::uint32_t* at,
                              std::uint64_t* cells) {
  const hn::Half<D> half;
  for (const std::size_t pair : {row, row + 2}) {
    const auto both = [&](std::size_t lane) HWY_ATTR {
      return hn::Combine(d, hn::Load(half, &lanes[lane + 2][pair]),
                         hn::Load(half, &lanes[lane][pair]));
    };
    const auto even = both(0);
    const auto odd = both(1);
    AddTo(d, hn::InterleaveLower(d, even, odd), cells + at[pair]);
    AddTo(d, hn::InterleaveUpper(d, even, odd), cells + at[pair + 1]);
  }
}

template <std::size_t kLanes>
HWY_INLINE void Scatter(const LaneRows* lanes, const std::uint32_t* ids, std::size_t rows,
                        std::uint64_t* cells) {
  HWY_ALIGN std::array<std::uint32_t, kStepRows> at;  // NOLINT(*-member-init)
  FindCells<kLanes>(ids, rows, at.data());
  const hn::CappedTag<std::uint64_t, kLanes> d;
  constexpr std::size_t kWidth = hn::MaxLanes(d);
  std::size_t row = 0;
  for (fragment::Trickle trickle; row + 8 <= rows; row += 8) {
    trickle.Fetch();
#pragma GCC unroll 8
    for (std::size_t i = 0; i < 8; i += kWidth) {
      for (std::size_t lane = 0; lane < kLanes; lane += kWidth) {
        if constexpr (kWidth == 1) {
          cells[at[row + i] + lane] += lanes[lane][row + i];
        } else {
          AddTransposed(d, lanes + lane, row + i, at.data(), cells + lane);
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
                               std::size_t rows, std::uint64_t* cells) {
  const auto is_constant = [](const LaneTerm& term) { return !term.elements && !term.shift; };
  std::array<std::optional<std::uint64_t>, kLanes> constants;
  constants.fill(0);
  for (const LaneTerm& term : terms) {
    if (is_constant(term)) *constants[term.lane % kLanes] += term.constant;
  }
  HWY_ALIGN std::array<LaneRows, kLanes> lanes;  // NOLINT(*-member-init)
  for (std::size_t first = 0; first < rows; first += kStepRows) {
    const std::size_t some = std::min(kStepRows, rows - first);
    auto starts = constants;
    for (const LaneTerm& term : terms) {
      if (is_constant(term)) continue;
      const std::size_t lane = term.lane % kLanes;
      PutTerm(term, first, some, std::exchange(starts[lane], {}), lanes[lane].data());
    }
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      std::uint64_t* own = lanes[lane].data();
      if (starts[lane]) std::fill_n(own, some, *starts[lane]);
      if (ids == nullptr) cells[lane] += std::accumulate(own, own + some, 0UL);
    }
    if (ids != nullptr) Scatter<kLanes>(lanes.data(), ids + first, some, cells);
  }
}

void AddToLanes(std::span<const LaneTerm> terms, const std::uint32_t* ids, std::size_t rows,
                std::size_t lanes, std::uint64_t* cells) {
  if (lanes == 1) return AddToLanesOf<1>(terms, ids, rows, cells);
  lanes == 2 ? AddToLanesOf<2>(terms, ids, rows, cells) : AddToLanesOf<4>(terms, ids, rows, cells);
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
    HWY_DYNAMIC_DISPATCH(AddToLanes)(terms, ids, rows, lanes, cells);
  }
}

}  // namespace shellcube::query::scan
#endif
