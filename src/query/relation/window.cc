#include "base/bytes.h"
#include "query/relation/calls.h"
#include "query/relation/frames.h"
#include "query/relation/operators.h"

namespace shellcube::query::relation {
namespace {

using pb::Call;

// Its results are in the sorted order, and its input isn't.
class Windower {
 public:
  Windower(const StepPlan& step, const Rows& input, std::vector<Key> keys, const Scope& scope)
      : step_(step),
        window_(step.message->window()),
        input_(input),
        scope_(scope),
        keys_(std::move(keys)),
        partitions_(Sort(input.owners, keys_, window_.partition_size())) {}

  [[nodiscard]] const Indexes& order() const { return partitions_.sorted.order; }

  Result<Field> Run(const Call& call) const {
    const std::uint32_t* peers_of = partitions_.sorted.peers.of_row.data();
    const std::uint32_t* first_peer = partitions_.peers.begins.data();
    switch (call.function()) {
      case Call::ROW_NUMBER:
        return OfEachRow([](auto row, auto begin, auto) { return row - begin + 1; });
      case Call::RANK:
        return OfEachRow(
            [=](auto row, auto begin, auto) { return first_peer[peers_of[row]] - begin + 1; });
      case Call::DENSE_RANK:
        return OfEachRow(
            [=](auto row, auto begin, auto) { return peers_of[row] - peers_of[begin] + 1; });
      case Call::PERCENT_RANK:
        return OfEachRow([=](auto row, auto begin, auto end) {
          return Share(first_peer[peers_of[row]] - begin, std::max(end - begin - 1, 1U));
        });
      case Call::CUME_DIST:
        return OfEachRow([&](auto row, auto begin, auto end) {
          return Share(partitions_.peers.ends[peers_of[row]] - begin, end - begin);
        });
      case Call::NTILE:
        return Tiles(call);
      case Call::LAG:
        return Lagged(call);
      case Call::RANDOM:
        return Random(call);
      default:
        return OverFrames(call);
    }
  }

 private:
  static std::int64_t Share(std::uint32_t part, std::uint32_t whole) {
    return EncodeDouble(static_cast<double>(part) / whole);
  }

  // Of compute(row, its partition's first row, that one's end).
  template <class T, class Compute>
  Array<T> ArrayOf(Compute compute) const {
    Array<T> results(input_.size());
    const std::uint32_t* partition_of = partitions_.sorted.partitions.of_row.data();
    const std::uint32_t* begins = partitions_.ranges.begins.data();
    const std::uint32_t* ends = partitions_.ranges.ends.data();
    T* __restrict out = results.data();
    for (std::uint32_t row = 0, rows = input_.size(); row < rows; ++row) {
      out[row] = compute(row, begins[partition_of[row]], ends[partition_of[row]]);
    }
    return results;
  }
  template <class Compute>
  Field OfEachRow(Compute compute) const {
    return {ArrayOf<std::int64_t>(compute)};
  }

  // A partition's first row says how many there are. The first tiles take the spare rows.
  Result<Field> Tiles(const Call& call) const {
    const Indexes firsts = partitions_.sorted.RowsAt(partitions_.ranges.begins);
    const Field counts = Take(SC_TRY(scope_.Evaluate(call.args(0), input_, firsts)),
                              partitions_.sorted.partitions.of_row);
    for (std::size_t row = 0; row < counts.size(); ++row) {
      if (counts.values[row] > 0 || counts.IsNull(row)) continue;
      return Fail("22014", "argument of ntile must be greater than zero");
    }
    Field tiles = OfEachRow([&](auto row, auto begin, auto end) -> std::int64_t {
      if (counts.IsNull(row)) return 0;
      const std::int64_t size = (end - begin) / counts.values[row];
      const std::int64_t larger = (end - begin) % counts.values[row];
      const std::int64_t place = row - begin;
      return 1 + (place < larger * (size + 1) ? place / (size + 1) : (place - larger) / size);
    });
    tiles.nulls = counts.nulls;
    return tiles;
  }

  Result<Field> Lagged(const Call& call) const {
    const Field values = SC_TRY(scope_.Evaluate(call.args(0), input_, order()));
    const Field offsets = SC_TRY(scope_.Evaluate(call.args(1), input_, order()));
    const Indexes rows = ArrayOf<std::uint32_t>([&](auto row, auto begin, auto end) {
      const std::uint64_t other = row - static_cast<std::uint64_t>(offsets.values[row]);
      return other - begin < end - begin && !offsets.IsNull(row) ? other : kNoRow;
    });
    Field result = TakeOrNull(values, rows);
    if (call.args_size() == 2 || call.args(2).op() == pb::Expr::NULL_VALUE) return result;
    const Indexes lacking =
        Where(rows.size(), [&](auto row) { return rows[row] == kNoRow && !offsets.IsNull(row); });
    if (!result.nulls) result.nulls = Flags(rows.size(), 0);
    const Field defaults =
        SC_TRY(scope_.Evaluate(call.args(2), input_, partitions_.sorted.RowsAt(lacking)));
    for (std::size_t i = 0; i < lacking.size(); ++i) {
      result.values[lacking[i]] = defaults.values[i];
      result.nulls[lacking[i]] = defaults.IsNull(i) ? 1 : 0;
    }
    return result;
  }

  [[nodiscard]] Field Random(const Call& call) const {
    const Array<std::int64_t> seeds = scope_.Seeds(step_);
    const Indexes firsts = Ranges::Of(input_.owners, scope_.owners()).begins;
    return OfEachRow([&](auto row, auto, auto) {
      const std::uint32_t owner = input_.owners[row];
      const std::uint64_t stream = Mix(Mix(call.seed() + 1) ^ seeds[owner]);
      const std::uint64_t bits = Mix(stream + (row - firsts[owner] + 1) * 0x9e3779b97f4a7c15);
      return EncodeDouble(static_cast<double>(bits >> 11) * 0x1p-53);
    });
  }

  Result<Field> OverFrames(const Call& call) const {
    const Arguments arguments = SC_TRY(Arguments::Of(call, input_, order(), scope_));
    const pb::Frame& frame = call.frame();
    const bool excludes = frame.exclusion() != pb::Frame::NO_OTHERS;
    if (!frame.has_start() && !frame.has_end() && !excludes && call.function() != Call::NTH) {
      const Ranges whole = arguments.Within(partitions_.ranges, input_.size());
      return Take(SC_TRY(Aggregate(call, arguments.fields, whole)),
                  partitions_.sorted.partitions.of_row);
    }
    const bool is_double = !window_.order().empty() && window_.order(0).value().is_double();
    const Ranges frames =
        FramesOf(frame, partitions_, keys_.empty() ? Key() : keys_.back(), is_double);
    if (excludes) return WithExclusions(call, arguments, frames);
    return Over(call, arguments.fields, arguments.Within(frames, input_.size()), 0);
  }

  // The frames are those of the rows from `first` on.
  Result<Field> Over(const Call& call, std::span<const Field> args, const Ranges& frames,
                     std::size_t first) const {
    return call.function() == Call::NTH ? Nth(call, args[0], frames, first)
                                        : Aggregate(call, args, frames);
  }

  // Gives each frame its own copy of the arguments, a few frames at a time.
  Result<Field> WithExclusions(const Call& call, const Arguments& arguments,
                               const Ranges& frames) const {
    constexpr std::size_t kCopiedRows = 1 << 14;  // They fit the second-level cache.
    const Ranges of_row =
        Ranges::Of(arguments.places ? arguments.places : Iota(input_.size()), input_.size());
    Field results{Array<std::int64_t>::WithRoom(frames.size())};
    for (std::size_t first = 0, count = 0; first < frames.size();
         first += std::exchange(count, 0)) {
      for (std::size_t rows = 0; first + count < frames.size() && rows < kCopiedRows; ++count) {
        rows += frames.ends[first + count] - frames.begins[first + count];
      }
      SC_TRY(scope_.Admit(frames.size(), step_));
      const Ranges some{frames.begins.Part(first, count), frames.ends.Part(first, count)};
      const Pairs members = WithExclusion(call.frame().exclusion(), some, first, partitions_);
      const Ranges of_member = Take(of_row, members.right);
      const Pairs taken = Pairs::Of(of_member, of_member.TotalRows());
      Arguments copies = arguments;
      copies.Keep(taken.right);
      results.Append(SC_TRY(
          Over(call, copies.fields, Ranges::Of(Take(members.left, taken.left), count), first)));
    }
    return results;
  }

  Result<Field> Nth(const Call& call, const Field& values, const Ranges& frames,
                    std::size_t first) const {
    const Indexes own = order().Part(first, frames.size());
    const Field places = SC_TRY(
        scope_.Evaluate(call.args(1), own ? input_ : input_.Part(first, frames.size()), own));
    const Indexes rows(frames.size(), kNoRow);
    for (std::size_t row = 0; row < rows.size(); ++row) {
      if (places.IsNull(row)) continue;
      const std::int64_t place = places.values[row];
      if (place < 1) return Fail("22016", "argument of nth_value must be greater than zero");
      if (place <= frames.ends[row] - frames.begins[row])
        rows[row] = frames.begins[row] + place - 1;
    }
    return TakeOrNull(values, rows);
  }

  const StepPlan& step_;
  const pb::Step::Window& window_;
  const Rows& input_;
  const Scope& scope_;
  std::vector<Key> keys_;
  Partitions partitions_;
};

}  // namespace

// It sorts even if no call is needed, so that later ties fall alike in every request.
Result<Rows> RunWindow(const StepPlan& step, Scope& scope) {
  const pb::Step::Window& window = step.message->window();
  const Rows input = SC_TRY(scope.Run(step.input(0)));
  const Windower windower(step, input, SC_TRY(KeysOf(window, input, scope)), scope);
  Rows rows = Take({.columns = input.columns}, windower.order(), step.needed);
  rows.owners = input.owners;
  for (const Call& call : window.calls()) {
    rows.columns.push_back(step.needed[rows.columns.size()] ? SC_TRY(windower.Run(call)) : Field());
  }
  return rows;
}

}  // namespace shellcube::query::relation
