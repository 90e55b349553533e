// The writer's side of a batch with several parts: it numbers their labels and collects their
// reports. It sees only small parts' rows.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/transfer/dropped_builders.h"
#include "cluster/transfer/kept_chunks.h"
#include "load/load.h"
#include "proto/hurry.pb.h"
#include "proto/load.pb.h"

namespace shellcube::load {

// The longest that an AwaitBatchRequest is held.
inline constexpr std::chrono::seconds kAwaitInterval{3};

// Serves one change at a time. Thread-safety: one thread, beside its own.
class PartServer {
 public:
  static Result<std::unique_ptr<PartServer>> Start(const Session& session,
                                                   const LoadRequest& request);
  ~PartServer();

  [[nodiscard]] const std::string& address() const { return address_; }

  // It keeps `are_few_left` as in Part.
  void Open(pb::Assignment assignment, std::shared_ptr<LabelBook> labels,
            std::shared_ptr<std::atomic<bool>> are_few_left);
  // For part 1's own feed. Requires: it is open.
  [[nodiscard]] cluster::DropBuilder DropsOfBuilders();

  // `own` and the reports of parts 2 to N, in order, whose values are then in the label book. A
  // part that the evidence of them all speaks against is refused, and awaited again. Fails if that
  // is part 1, if none reports for the session's timeout, or if `check` does, which is called now
  // and then. A part that can't feed makes it fail only if `has_better_plan`, since all then feed
  // again.
  Result<std::vector<pb::PartReport>> AwaitReports(pb::PartReport own, Notes& notes,
                                                   const std::function<Status()>& check,
                                                   const std::function<bool()>& has_better_plan);

  // As cluster::Recaller, for the feeds of parts 2 to N. A part is waited for until it is run
  // again, which shows that its chunks are gone, or for the session's timeout. Requires:
  // AwaitReports has succeeded, and the result is used only until Close.
  cluster::IsMet Recall(std::vector<pb::Recall> recalls);

  // Tells the parts that `batch` is acknowledged or, if it is null, that the change is given up.
  void Close(const pb::Batch* batch);

 private:
  using Call = std::shared_ptr<net::Call>;

  struct Feed {
    std::uint32_t part = 0;
    std::vector<pb::Recall> recalls;
    std::size_t met = 0;
    bool is_gone = false;
  };

  struct Round {
    pb::Assignment assignment;
    std::shared_ptr<LabelBook> labels;
    std::shared_ptr<std::atomic<bool>> are_few_left;
    std::vector<Call> awaiting_last;
    Session::Clock::time_point began = Session::Clock::now();
    std::map<std::uint32_t, pb::PartReport> reports;
    std::map<std::uint32_t, Session::Clock::duration> reported_after;
    std::map<std::uint32_t, Error> refusals;  // Of parts that haven't reported since.
    std::set<std::uint32_t> untold;           // Those of them that haven't heard.
    std::optional<Error> trouble;
    bool is_complete = false;             // The reports can no longer change.
    std::map<std::uint64_t, Feed> feeds;  // Of those reports, from then on.
    pb::BatchStatus status;
    cluster::DroppedBuilders dropped;
  };

  PartServer(const Session& session, std::uint32_t parts) : session_(session), parts_(parts) {}

  Status Listen(const std::string& wanted);
  template <class Request, class Response>
  void Serve(Result<Response> (PartServer::*handler)(Round&, Request));
  Result<std::shared_ptr<Round>> RoundOf(std::uint64_t change);

  Result<pb::Assignment> Join(Round& round, pb::JoinBatchRequest request);
  Result<pb::LabelNumbers> NumberLabels(Round& round, pb::NumberColumnsRequest request);
  Result<pb::DropBuilderResponse> DropBuilder(Round& round, pb::DropBuilderRequest request);
  Result<pb::BatchStatus> Report(Round& round, pb::PartReport report);
  void Await(const pb::AwaitBatchRequest& request, Call call);
  void AwaitLast(const pb::AwaitLastPartsRequest& request, Call call);
  void TellIfFewAreLeft(Round& round) const;
  Status AwaitAll(std::unique_lock<std::mutex>& lock, const std::function<Status()>& check,
                  const std::function<bool()>& has_better_plan);
  Status JudgeReports(std::unique_lock<std::mutex>& lock, const pb::Evidence& own, Notes& notes);
  [[nodiscard]] std::span<const pb::Recall> RecallsOf(const pb::AwaitBatchRequest& request) const;
  void AnswerWaiting();

  const Session& session_;
  const std::uint32_t parts_;
  std::string address_;
  std::unique_ptr<net::Network> network_;

  std::mutex mutex_;  // Guards these, and a Round from its reports to its status.
  std::condition_variable reported_;
  std::shared_ptr<Round> round_;
  std::vector<std::pair<pb::AwaitBatchRequest, Call>> waiting_;
};

}  // namespace shellcube::load
