#include "gateway/large_statements.h"

#include <algorithm>
#include <format>

#include "base/memory_shares.h"
#include "cluster/runtime/metrics.h"
#include "query/cuboid/parts.h"

namespace shellcube::gateway {
namespace {

using namespace std::chrono_literals;
using Clock = Waiter::Clock;

// The pause before another try doubles, so that those who crowd each other soon take turns.
constexpr Clock::duration kFirstPause = 10ms;
constexpr Clock::duration kLongestPause = 2s;

// Something that isn't about to end has the memory, such as a load, so smaller parts are tried.
constexpr int kMostTriesOfAPart = 4;

// Where it isn't known who has the memory. The pauses between them come to over a second.
constexpr int kMostDoubtfulTries = 8;

template <class T>
bool FailedWith(const Result<T>& result, std::string_view sqlstate) {
  return !result && result.error().Is(sqlstate);
}

class Statement {
 public:
  Statement(Admission& crowded, Clock::duration patience, Waiter& waiter,
            const LargeStatements::Execute& execute)
      : crowded_(crowded), patience_(patience), waiter_(waiter), execute_(execute) {}

  // Requires: the thread is inside a Work. kCrowded means that this was stopped.
  Result<Bytes> Run(const pb::Cuboid& request) {
    static auto& cut = metrics::Counter("queries_in_parts_total", "Queries that ran in parts");
    const auto solve = [this](const pb::Cuboid& part) -> Result<query::Answer> {
      const Bytes encoded = SC_TRY(RunPart(part));
      return Attempt([&] { return query::DecodeAnswer(encoded.view); });
    };
    if (std::exchange(has_begun_, true)) SC_TRY(AwaitRoom());
    if (query::HasManySets(request)) Work::Current()->DeclareHeavy();
    if (!is_cut_) SC_TRY(query::CheckFewRows(request, solve));
    if (!is_cut_ && !query::HasTooManySets(request)) {
      Result<Bytes> whole = RunPart(request);
      if (!FailedWith(whole, code::kOutOfMemory) || !query::CanBeCut(request)) return whole;
    }
    if (!std::exchange(is_cut_, true)) cut.Increment();
    Work::Current()->DeclareHeavy();
    // The rest of the Work's memory is for the part at hand, and for encoding.
    const std::uint64_t most_answer_bytes = MemoryShares::MostBytes() / 3 * 2;
    return Bytes::Own(
        query::Encode(SC_TRY(query::SolveInParts(request, most_answer_bytes, solve))));
  }

 private:
  Result<Bytes> RunPart(const pb::Cuboid& part) {
    for (int tries = 1;; ++tries) {
      Result<Bytes> answer = Attempt([&] { return execute_(part); });
      if (!FailedWith(answer, kCrowded) || Work::Current()->is_stopped()) return answer;
      // The parts of a top-N would each have every group, so they are no smaller.
      if (tries >= kMostTriesOfAPart && query::CanBeCut(part) && !part.has_top()) {
        return Fail(code::kOutOfMemory, answer.error().cause,
                    "Try again later, or raise the members' memory_mib.");
      }
      SC_TRY(AwaitRoom());
    }
  }

  Status AwaitRoom() {
    static auto& waits =
        metrics::Counter("query_memory_waits_total", "Times that a query waited for memory");
    if (waited_ >= patience_) return WaitedInVain();
    waits.Increment();
    const Clock::time_point began = Clock::now();
    // The first tries are free, since whoever had the memory has mostly been stopped for it.
    if (pause_ > 2 * kFirstPause) {
      Work::Current()->DeclareHeavy();
      Result<Admission::Place> place = place_ ? std::move(place_) : crowded_.Enter(waiter_);
      waited_ += Clock::now() - began;
      if (FailedWith(place, code::kOverloaded)) return WaitedInVain();
      place_ = SC_TRY(std::move(place));
    }
    const Clock::time_point until = Clock::now() + pause_;
    waited_ += pause_;
    pause_ = std::min(2 * pause_, kLongestPause);
    while (Clock::now() < until) SC_TRY(waiter_.Wait(until));
    return {};
  }

  [[nodiscard]] std::unexpected<Error> WaitedInVain() const {
    return Fail(
        code::kOutOfMemory,
        std::format("the statement waited {} s for memory that other statements and loads have",
                    patience_ / 1s),
        "Try again later, or raise the members' memory_mib.");
  }

  Admission& crowded_;
  const Clock::duration patience_;
  Waiter& waiter_;
  const LargeStatements::Execute& execute_;
  Admission::Place place_;
  Clock::duration pause_ = kFirstPause;
  Clock::duration waited_{};
  bool has_begun_ = false;
  bool is_cut_ = false;
};

}  // namespace

Result<Bytes> LargeStatements::Run(const Owner& owner, const pb::Cuboid& request, Waiter& waiter,
                                   const Execute& execute) {
  Statement statement(crowded_, patience_, waiter, execute);
  for (int doubts = 0;;) {
    Work work(owner, {.is_cancelled = [&waiter] { return waiter.HasGivenUp(); },
                      .on_stop = waiter.Waker()});
    Result<Bytes> answer = work.Run([&] { return statement.Run(request); });
    if (FailedWith(answer, code::kCancelled)) work.Cancel();
    const bool may_fit_later =
        !answer && (MemoryShares::IsPassing(answer.error()) ||
                    (MemoryShares::MayBePassing(answer.error()) && ++doubts < kMostDoubtfulTries));
    if (!FailedWith(answer, kCrowded) && !may_fit_later) return answer;
  }
}

}  // namespace shellcube::gateway
