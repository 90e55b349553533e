#include "load/commit/follower.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <format>

#include "cluster/transfer/last_few.h"
#include "load/commit/part_server.h"
#include "load/commit/stored.h"
#include "load/piece_pool.h"
#include "schema/labels.h"

namespace shellcube::load {
namespace {

// Hundreds of parts may be queued at a writer with one core.
constexpr std::chrono::seconds kWriterTimeout{60};
constexpr std::chrono::hours kLongestFeed{12};
constexpr std::size_t kMostRequestBytes = 256 << 10;
constexpr std::chrono::milliseconds kLongestPoll{2000};
// Every part calls every builder, in a night only once. A handshake is cheaper than leaving all
// those links in use until the commit.
constexpr std::chrono::seconds kIdleConnection{2};

// Keeps the labels' order. No request holds up the other parts for long.
std::vector<pb::NumberColumnsRequest> InRequests(const pb::DictionaryDelta& labels) {
  std::vector<pb::NumberColumnsRequest> requests;
  std::size_t bytes = kMostRequestBytes;
  for (const pb::ColumnDelta& column : labels.columns()) {
    pb::ColumnDelta* asked = nullptr;
    for (const std::string_view label : schema::SplitLabels(column.labels())) {
      if (bytes >= kMostRequestBytes) {
        requests.emplace_back();
        asked = nullptr;
        bytes = 0;
      }
      if (asked == nullptr) {
        asked = requests.back().mutable_labels()->add_columns();
        asked->set_id(column.id());
      }
      schema::AddLabel(*asked->mutable_labels(), label);
      bytes += label.size() + 1;
    }
  }
  return requests;
}

class Follower {
 public:
  explicit Follower(Part& part) : part_(part), session_(part.session) {}

  Result<pb::Batch> Try() {
    if (auto committed = SC_TRY(AwaitWriter())) return *committed;
    if (fed_change_ != writer_.change()) SC_TRY(JoinAndFeed());
    // If only the answer is lost, the writer counts on this feed, so the same report goes again.
    if (report_) SC_TRY(Ask<pb::BatchStatus>(*report_));
    report_.reset();
    ReleaseMemory();
    while (true) {
      const auto status = SC_TRY(Ask<pb::BatchStatus>(awaiting_, 4 * kAwaitInterval));
      if (status.has_batch()) return part_.Recognise(status.batch());
      if (!status.recalls().empty()) {
        feeder_->Resend(std::vector(status.recalls().begin(), status.recalls().end()));
        awaiting_.set_recalls_met(awaiting_.recalls_met() + status.recalls_size());
        ReleaseMemory();
      }
      if (!status.waiting().empty()) session_.tell("waiting for " + status.waiting());
    }
  }

 private:
  template <class Response, class Request>
  Result<Response> Ask(Request& request, std::chrono::seconds timeout = kWriterTimeout) {
    request.set_change(writer_.change());
    auto reply = session_.cluster.network().Ask<Response>({writer_.address(), net::Role::kAdmin},
                                                          request, {}, timeout);
    if (reply) return std::move(reply->message);
    has_lost_writer_ = true;
    if (reply.error().Is(code::kUnavailable)) {
      reply.error().cause = "part 1 doesn't answer: " + reply.error().cause;
    }
    return std::unexpected(reply.error());
  }

  // Returns the batch if it turns out to be committed. Otherwise `writer_` is this batch's.
  Result<std::optional<pb::Batch>> AwaitWriter() {
    const auto start = Session::Clock::now();
    for (std::chrono::milliseconds pause{50};; pause = std::min(2 * pause, kLongestPoll)) {
      const auto entry = SC_TRY(session_.cluster.catalog().Get(part_.WriterKey()));
      if (entry && writer_.ParseFromString(entry->value) &&
          writer_.batch() == part_.request.batch) {
        break;
      }
      if (auto committed = SC_TRY(part_.FindCommitted())) return committed;
      if (Session::Clock::now() - start >= session_.timeout) {
        return Fail(code::kCancelled, "timed out waiting for part 1",
                    "Run this part again, together with part 1.");
      }
      if (pause == kLongestPoll) session_.tell("waiting for part 1");
      std::this_thread::sleep_for(pause);
    }
    if (writer_.parts() != part_.request.parts) {
      return Fail(code::kInvalid,
                  std::format("part 1 says that batch '{}' has {} parts, not {}", writer_.batch(),
                              writer_.parts(), part_.request.parts),
                  "Give every part the same N in --part I/N.");
    }
    const std::string& replace = part_.request.replace;
    if (!std::ranges::equal(writer_.replace_by(), part_.key) ||
        (!replace.empty() && writer_.replaces() != replace)) {
      return Fail(code::kInvalid,
                  std::format("part 1 differs on what batch '{}' replaces", writer_.batch()),
                  "Give every part the same --replace or --replace-by.");
    }
    return std::nullopt;
  }

  Result<LabelBook::Numbers> NumberLabels(const pb::DictionaryDelta& labels) {
    LabelBook::Numbers numbers;
    for (pb::NumberColumnsRequest& request : InRequests(labels)) {
      int count = 0;
      for (const auto& column : request.labels().columns()) count += column.labels().lengths_size();
      const auto response = SC_TRY(Ask<pb::LabelNumbers>(request));
      if (response.numbers_size() != count) {
        return Fail(code::kProtocol, "part 1 numbered too few or too many labels");
      }
      numbers.insert(numbers.end(), response.numbers().begin(), response.numbers().end());
    }
    return numbers;
  }

  bool DropBuilder(std::uint32_t node, bool is_only_slow) {
    pb::DropBuilderRequest request;
    request.set_node(node);
    request.set_is_only_slow(is_only_slow);
    const auto response = Ask<pb::DropBuilderResponse>(request);
    return !response || response->is_dropped();
  }

  // Returns what cancels it. If it fails, this part only keeps its pace.
  std::function<void()> AwaitLastParts() {
    *part_.are_few_left = false;
    if (!cluster::AreLastFew(1, part_.request.parts)) return [] {};
    pb::AwaitLastPartsRequest request;
    request.set_change(writer_.change());
    return session_.cluster.network().Send<pb::Done>(
        {writer_.address(), net::Role::kAdmin}, request, {}, kLongestFeed,
        [are_few_left = part_.are_few_left](const auto& reply) {
          if (reply) *are_few_left = true;
        });
  }

  Result<Fed> Feed(const pb::Assignment& assignment) {
    const absl::Cleanup awaiting = AwaitLastParts();
    cluster::Files files(session_.cluster.network(), assignment.plan().nodes());
    pb::DictionaryDelta stored;
    // It only saves asking the writer, so a part can do without it.
    if (BytesOf(assignment.dictionary()) <= kMostFetchedBytes) {
      stored = FetchDeltas(files, assignment.dictionary()).value_or(stored);
    }
    LabelBook labels(assignment.plan().schema(), std::move(stored),
                     std::bind_front(&Follower::NumberLabels, this));
    Fed fed = SC_TRY(
        part_.Feed(assignment, files, labels, std::bind_front(&Follower::DropBuilder, this)));
    *fed.report.mutable_values() = labels.Additions();
    return fed;
  }

  Status JoinAndFeed() {
    feeder_.reset();
    fed_change_ = 0;
    has_lost_writer_ = false;
    pb::JoinBatchRequest join;
    join.set_part(part_.request.part);
    join.set_is_retry(has_joined_);
    const auto assignment = SC_TRY(Ask<pb::Assignment>(join));
    has_joined_ = true;
    Result<Fed> fed = Feed(assignment);
    if (!fed) {
      if (IsPassing(fed.error()) && !has_lost_writer_) AskForNewPlan(fed.error());
      return std::unexpected(fed.error());
    }
    feeder_ = std::move(fed->feeder);
    awaiting_.set_part(part_.request.part);
    awaiting_.set_feed(fed->report.receipt().feed());
    awaiting_.set_recalls_met(0);
    report_ = std::move(fed->report);
    fed_change_ = writer_.change();
    return {};
  }

  // A new plan makes every part feed again, so a part first tries the old one twice. The writer
  // makes one only if it too finds fault with a node.
  void AskForNewPlan(const Error& error) {
    if (std::exchange(troubled_change_, writer_.change()) != writer_.change()) return;
    pb::PartReport report;
    report.set_part(part_.request.part);
    report.set_trouble(error.cause);
    std::ignore = Ask<pb::BatchStatus>(report);
  }

  Part& part_;
  const Session& session_;
  pb::WriterRecord writer_;
  std::uint64_t fed_change_ = 0;          // These three are of that change.
  std::optional<pb::PartReport> report_;  // Until the writer has answered it.
  std::unique_ptr<cluster::Feeder> feeder_;
  pb::AwaitBatchRequest awaiting_;
  std::uint64_t troubled_change_ = 0;
  bool has_joined_ = false;
  std::atomic<bool> has_lost_writer_ = false;
};

}  // namespace

Result<pb::Batch> FollowWriter(Part& part) {
  part.session.cluster.network().HangUpAfter(kIdleConnection);
  Follower follower(part);
  return part.session.Persist<pb::Batch>([&] { return follower.Try(); });
}

}  // namespace shellcube::load
