#include "load/commit/part_server.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>
#include <format>

#include "base/parallel.h"
#include "cluster/transfer/last_few.h"
#include "cluster/transfer/phase_log.h"
#include "schema/labels.h"

namespace shellcube::load {
namespace {

// This machine's address on its route to the nodes. Connecting a UDP socket sends nothing.
Result<std::string> OwnHost(const cluster::Config& config) {
  asio::io_context context;
  std::error_code error;
  for (const cluster::Member& node : config.WithRole(net::Role::kNode)) {
    for (const auto& route :
         asio::ip::udp::resolver(context).resolve(node.host, std::to_string(node.port), error)) {
      asio::ip::udp::socket socket(context);
      if (socket.connect(route, error); error) continue;
      const asio::ip::address own = socket.local_endpoint(error).address();
      if (!error) return own.is_v6() ? std::format("[{}]", own.to_string()) : own.to_string();
    }
  }
  return Fail(code::kInvalid, "cannot tell this machine's address",
              "Pass --listen with a name or address at which the other parts can reach it.");
}

constexpr std::size_t kMostNamed = 10;

std::string DescribeParts(std::span<const std::uint32_t> missing) {
  const std::size_t named = std::min(missing.size(), kMostNamed);
  return std::format(
      "part{} {}{}", missing.size() == 1 ? "" : "s", absl::StrJoin(missing.first(named), ", "),
      named < missing.size() ? std::format(" and {} more", missing.size() - named) : "");
}

std::string DescribeMissing(const std::map<std::uint32_t, pb::PartReport>& reports,
                            std::uint32_t parts) {
  std::vector<std::uint32_t> missing;
  for (std::uint32_t part = 2; part <= parts; ++part) {
    if (!reports.contains(part)) missing.push_back(part);
  }
  return DescribeParts(missing);
}

pb::BatchStatus WithRecalls(pb::BatchStatus status, std::span<const pb::Recall> recalls) {
  status.mutable_recalls()->Assign(recalls.begin(), recalls.end());
  return status;
}

std::unexpected<Error> Malformed() {
  return Fail(code::kProtocol, "a part's request is malformed");
}

}  // namespace

Result<std::unique_ptr<PartServer>> PartServer::Start(const Session& session,
                                                      const LoadRequest& request) {
  std::unique_ptr<PartServer> server(new PartServer(session, request.parts));
  // It has threads of its own, so numbering labels holds up nothing but other parts' requests.
  server->network_ = SC_TRY(net::Network::Create(session.config.CredentialsFor(net::Role::kAdmin),
                                                 static_cast<int>(CoreCount())));
  server->Serve(&PartServer::Join);
  server->Serve(&PartServer::NumberLabels);
  server->Serve(&PartServer::DropBuilder);
  server->Serve(&PartServer::Report);
  server->network_->Handle<pb::AwaitBatchRequest>(
      {net::Role::kAdmin}, std::bind_front(&PartServer::Await, server.get()));
  server->network_->Handle<pb::AwaitLastPartsRequest>(
      {net::Role::kAdmin}, std::bind_front(&PartServer::AwaitLast, server.get()));
  SC_TRY(server->Listen(request.listen));
  return server;
}

PartServer::~PartServer() {
  if (network_) network_->Stop();
}

Status PartServer::Listen(const std::string& wanted) {
  const std::size_t colon = wanted.ends_with(']') ? std::string::npos : wanted.rfind(':');
  std::string host = wanted.substr(0, colon);
  if (host.empty()) host = SC_TRY(OwnHost(session_.config));
  Status status;
  if (colon != std::string::npos) {
    status = network_->Listen(host + wanted.substr(colon));
  } else {
    for (int port = kFirstWriterPort; port < kFirstWriterPort + kWriterPorts; ++port) {
      status = network_->Listen(std::format("{}:{}", host, port));
      if (status) break;
    }
  }
  if (!status) {
    return Fail(code::kInvalid, status.error().cause, "Pass --listen with another HOST:PORT.");
  }
  address_ = std::format("{}:{}", host, network_->port());
  return {};
}

template <class Request, class Response>
void PartServer::Serve(Result<Response> (PartServer::*handler)(Round&, Request)) {
  network_->Handle<Request>({net::Role::kAdmin}, [this, handler](Request request,
                                                                 const Call& call) {
    const Result<Response> response = RoundOf(request.change()).and_then([&](const auto& round) {
      return (this->*handler)(*round, std::move(request));
    });
    response ? call->Respond(*response) : call->Fail(response.error());
  });
}

Result<std::shared_ptr<PartServer::Round>> PartServer::RoundOf(std::uint64_t change) {
  const std::scoped_lock lock(mutex_);
  if (round_ && round_->assignment.plan().change() == change) return round_;
  return Fail(code::kConflict, "part 1 has given up its attempt");
}

Result<pb::Assignment> PartServer::Join(Round& round, pb::JoinBatchRequest request) {
  {
    const std::scoped_lock lock(mutex_);
    if (round.is_complete) {
      for (auto& [id, feed] : round.feeds) feed.is_gone |= feed.part == request.part();
      return Fail(code::kConflict, "the batch already has all its parts");
    }
    if (!request.is_retry()) round.reports.erase(request.part());
  }
  return round.assignment;
}

Result<pb::LabelNumbers> PartServer::NumberLabels(Round& round, pb::NumberColumnsRequest request) {
  for (const pb::ColumnDelta& column : request.labels().columns()) {
    if (!round.labels->Has(column.id()) || !schema::IsWellFormed(column.labels())) {
      return Malformed();
    }
  }
  const auto numbers = SC_TRY(round.labels->Add(request.labels()));
  pb::LabelNumbers response;
  response.mutable_numbers()->Assign(numbers.begin(), numbers.end());
  return response;
}

Result<pb::DropBuilderResponse> PartServer::DropBuilder(Round& round,
                                                        pb::DropBuilderRequest request) {
  pb::DropBuilderResponse response;
  response.set_is_dropped(
      round.dropped.Drop(round.assignment.plan().slices(), request.node(), request.is_only_slow()));
  return response;
}

cluster::DropBuilder PartServer::DropsOfBuilders() {
  const std::scoped_lock lock(mutex_);
  return [round = round_](std::uint32_t node, bool is_only_slow) {
    return round->dropped.Drop(round->assignment.plan().slices(), node, is_only_slow);
  };
}

Result<pb::BatchStatus> PartServer::Report(Round& round, pb::PartReport report) {
  if (report.part() < 2 || report.part() > parts_) return Malformed();
  for (const pb::ColumnDelta& column : report.values().columns()) {
    if (!round.labels->Has(column.id())) return Malformed();
    SC_TRY(round.labels->Note(column.id(), column.values()));
  }
  report.clear_values();

  const std::scoped_lock lock(mutex_);
  if (round.is_complete) return round.status;
  if (report.trouble().empty()) {
    round.refusals.erase(report.part());
    round.reported_after[report.part()] = Session::Clock::now() - round.began;
    round.reports[report.part()] = std::move(report);
    TellIfFewAreLeft(round);
  } else {
    round.trouble = Fail(code::kUnavailable,
                         std::format("part {} couldn't feed: {}", report.part(), report.trouble()))
                        .error();
  }
  reported_.notify_all();
  return round.status;
}

void PartServer::Await(const pb::AwaitBatchRequest& request, Call call) {
  const auto round = RoundOf(request.change());
  if (!round) return call->Fail(round.error());
  const std::scoped_lock lock(mutex_);
  if (const auto feed = (*round)->feeds.find(request.feed()); feed != (*round)->feeds.end()) {
    feed->second.met = request.recalls_met();
  }
  if (round_ == *round && !round_->status.has_batch() && !RecallsOf(request).empty()) {
    return call->Respond(WithRecalls(round_->status, RecallsOf(request)));
  }
  waiting_.emplace_back(request, std::move(call));
  if (round_ != *round || round_->status.has_batch() || round_->refusals.contains(request.part())) {
    return AnswerWaiting();
  }
  if (waiting_.size() > 1) return;
  network_->After(kAwaitInterval, [this] {
    const std::scoped_lock later(mutex_);
    AnswerWaiting();
  });
}

void PartServer::AwaitLast(const pb::AwaitLastPartsRequest& request, Call call) {
  const auto round = RoundOf(request.change());
  if (!round) return call->Fail(round.error());
  const std::scoped_lock lock(mutex_);
  (*round)->awaiting_last.push_back(std::move(call));
  TellIfFewAreLeft(**round);
}

// This and the next two require: the mutex is held.
void PartServer::TellIfFewAreLeft(Round& round) const {
  // Part 1 makes no report, so it may be the one that is left.
  if (!cluster::AreLastFew(std::max<std::size_t>(parts_ - 1 - round.reports.size(), 1), parts_))
    return;
  *round.are_few_left = true;
  for (const Call& call : std::exchange(round.awaiting_last, {})) call->Respond(pb::Done());
}

std::span<const pb::Recall> PartServer::RecallsOf(const pb::AwaitBatchRequest& request) const {
  if (!round_ || !round_->feeds.contains(request.feed())) return {};
  const std::span recalls = round_->feeds.at(request.feed()).recalls;
  return recalls.subspan(std::min<std::size_t>(request.recalls_met(), recalls.size()));
}

void PartServer::AnswerWaiting() {
  pb::BatchStatus status;
  if (round_) status = round_->status;
  if (round_ && round_->reports.size() + 1 < parts_) {
    status.set_waiting(DescribeMissing(round_->reports, parts_));
  }
  for (const auto& [request, call] : std::exchange(waiting_, {})) {
    const std::uint32_t part = request.part();
    if (round_ && round_->refusals.contains(part)) {
      call->Fail(round_->refusals.at(part));
      round_->untold.erase(part);
      reported_.notify_all();
    } else {
      call->Respond(WithRecalls(status, RecallsOf(request)));
    }
  }
}

void PartServer::Open(pb::Assignment assignment, std::shared_ptr<LabelBook> labels,
                      std::shared_ptr<std::atomic<bool>> are_few_left) {
  const std::scoped_lock lock(mutex_);
  *are_few_left = false;
  round_ =
      std::make_shared<Round>(std::move(assignment), std::move(labels), std::move(are_few_left));
}

Result<std::vector<pb::PartReport>> PartServer::AwaitReports(
    pb::PartReport own, Notes& notes, const std::function<Status()>& check,
    const std::function<bool()>& has_better_plan) {
  std::unique_lock lock(mutex_);
  std::vector<cluster::PhaseEnd> ends = {
      {.name = "part-1", .after = Session::Clock::now() - round_->began, .work = own.rows()}};
  do {
    SC_TRY(AwaitAll(lock, check, has_better_plan));
    SC_TRY(JudgeReports(lock, own.evidence(), notes));
  } while (!round_->refusals.empty());
  round_->is_complete = true;
  std::vector reports = {std::move(own)};
  for (auto& [part, report] : round_->reports) {
    round_->feeds[report.receipt().feed()].part = part;
    ends.push_back({.name = std::format("part-{}", part),
                    .after = round_->reported_after[part],
                    .work = report.rows()});
    reports.push_back(std::move(report));
  }
  cluster::LogPhase("stage", std::move(ends));
  return reports;
}

cluster::IsMet PartServer::Recall(std::vector<pb::Recall> recalls) {
  const std::scoped_lock lock(mutex_);
  std::map<const Feed*, std::size_t> wanted;
  for (pb::Recall& recall : recalls) {
    Feed& feed = round_->feeds.at(recall.feed());
    feed.recalls.push_back(std::move(recall));
    wanted[&feed] = feed.recalls.size();
  }
  AnswerWaiting();
  const auto now = Session::Clock::now();
  return [this, wanted, began = now, told = now]() mutable {
    std::vector<std::uint32_t> awaited;
    {
      const std::scoped_lock later(mutex_);
      for (const auto [feed, count] : wanted) {
        if (feed->met < count && !feed->is_gone) awaited.push_back(feed->part);
      }
    }
    const auto waited = Session::Clock::now() - began;
    if (awaited.empty() || waited >= session_.timeout) return true;
    std::ranges::sort(awaited);
    if (began + waited >= told + kAwaitInterval) {
      told = began + waited;
      session_.tell(
          std::format("waiting for {} to send another builder its rows", DescribeParts(awaited)));
    }
    return false;
  };
}

// Returns the verdict on part 1. The lock is held throughout unless that fails, so no report
// escapes judgement.
Status PartServer::JudgeReports(std::unique_lock<std::mutex>& lock, const pb::Evidence& own,
                                Notes& notes) {
  Round& round = *round_;
  std::vector evidence = {own};
  for (const auto& [part, report] : round.reports) evidence.push_back(report.evidence());
  const std::vector<Status> verdicts =
      JudgeParts(round.assignment.plan().schema(), evidence, notes);
  round.untold.clear();
  for (std::uint32_t part = 2; part <= parts_; ++part) {
    if (verdicts[part - 1]) continue;
    round.reports.erase(part);
    round.refusals[part] = verdicts[part - 1].error();
    round.untold.insert(part);
  }
  if (round.refusals.empty()) return verdicts.front();
  const auto& [part, refusal] = *round.refusals.begin();
  session_.tell(std::format("part {} is refused: {}", part, refusal.Text()));
  AnswerWaiting();
  // The last part to report hasn't yet asked, and would wait for another part 1.
  if (!verdicts.front())
    reported_.wait_for(lock, kAwaitInterval, [&] { return round.untold.empty(); });
  return verdicts.front();
}

Status PartServer::AwaitAll(std::unique_lock<std::mutex>& lock,
                            const std::function<Status()>& check,
                            const std::function<bool()>& has_better_plan) {
  Round& round = *round_;
  auto last_report = Session::Clock::now();
  while (round.reports.size() + 1 < parts_) {
    if (const std::optional<Error> trouble = std::exchange(round.trouble, std::nullopt)) {
      lock.unlock();
      if (has_better_plan()) return std::unexpected(*trouble);
      session_.tell(std::format("{}; the nodes are well, so check that part's machine and links",
                                trouble->cause));
      lock.lock();
      continue;
    }
    const auto deadline = last_report + session_.timeout;
    const std::size_t before = round.reports.size();
    reported_.wait_until(lock, std::min(deadline, Session::Clock::now() + kAwaitInterval),
                         [&] { return round.trouble || round.reports.size() != before; });
    if (round.reports.size() != before) {
      last_report = Session::Clock::now();
      continue;
    }
    const std::string missing = DescribeMissing(round.reports, parts_);
    if (Session::Clock::now() >= deadline) {
      return Fail(code::kCancelled, std::format("timed out waiting for {}", missing),
                  "Nothing was loaded. Run this part again, together with those.");
    }
    const bool is_troubled = round.trouble.has_value();
    lock.unlock();
    if (!is_troubled) session_.tell("waiting for " + missing);
    SC_TRY(check());
    lock.lock();
  }
  return {};
}

void PartServer::Close(const pb::Batch* batch) {
  const std::scoped_lock lock(mutex_);
  if (batch != nullptr) {
    *round_->status.mutable_batch() = *batch;
  } else {
    round_.reset();
  }
  AnswerWaiting();
}

}  // namespace shellcube::load
